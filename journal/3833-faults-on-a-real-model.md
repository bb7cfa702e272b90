# 3833. Faults on a real model

## The problem
`benchmarks/goals.py` plays faults on a real model in three zones, and needs 28 quiet cores. On four cores of a busy machine its control, with no fault, missed 5% to 17%. So those runs said nothing about the faults.

## In simulation, at full size
Six servers of two lanes and six frontends with proxies are 2 ms apart, with files of 124 kB, and no TLS, retries or restarts. The last two rows have five one-lane servers. This is seed 2, in missed % with the worst second in brackets.

| | 6 ms model | 20 ms model | The same with reservations |
|---|--:|--:|--:|
| All is well | 0 | 0.008 | 0 |
| There, % of rows that cross zones | 0.0 | **3.0** | 5.1 |
| A frontend loses 40% of its core | 0 | 0 | 0.008 |
| A third of the servers vanish | 0 | 0 | 0.12 (4.7) |
| A zone goes dark | 0.002 (0.1) | 0.035 (1.1) | 0.20 (4.4) |
| Two of five servers lose 40% | 0.07 | **6.7** | 4.9 |
| One server has 50 Mbit/s | 0 | 0.74 | 0.91 |

The last column is the scheduler of [3420](3420-sending-ahead.md). A slow model on slowed servers is the largest miss, and two thirds of it is `no_room`: the fleet is then 83% busy, and a slowed job takes 33 ms of 59.

## On real processes, at a light load
Three one-lane servers, three frontends and their proxies shared four cores, at 94 to 136 photos a second, on the scheduler of 3420.

| | Missed % | Causes |
|---|--:|---|
| No fault; a server vanishes; a zone goes dark | 0; 0; 0 | |
| 1% loss on every link | 0.11 | Two queries, `stalled_server` |
| A rollout and a rolling restart | 0.55, and 1.8 in five seconds | 16 of 22 are `no_room` or `server_queue` |

## On real processes, at full size
This is the script on 32 quiet cores, at `f4e0d54b`, with Lite2 in int8 and one seed. Runs of 30 s were cut to 20. A photo took a lane about 15 ms, so the full rates were about 750 a second in three zones and 334 on five servers. No run broke a promise. Links were forced to Reno then, which has since been undone.

| | Goal | Result | Main causes |
|---|--:|--:|---|
| All is well, 70% busy | 1% cross zones | 18% cross; 0.96% missed | `no_room` and `server_queue` are 73% |
| 1% loss | 0.1% | **82%** | `frontend_pause` 81%, `socket` 12% |
| A frontend loses 40% | 0.1% | 2.1% | For room 55%, `socket` 37% |
| CPU quotas | 0.1% | 0.56%; 0.48% with none | `frontend_pause`, `socket` |
| A third vanish | 0.1%; 2% in a second | 0.38%; 7.0% | For room 71% |
| A zone goes dark | 0.05% | 0.46% | For room 73% |
| Three times the load, with retries | 95% used; normal in 2 s | 71%; at once | `no_room` |
| A rollout and a restart | 0.1% in five seconds | 17%, and the rollout did not finish | For room 80% |
| A link at 0.8 | 1% | 8.4% | `network` 71% |
| A link at 1.9 | 55% | **43%** | `network` |
| A small tenant | 0.1%; 95% used | **0.089%**; 94.5% | |
| Two servers lose 40% | 0.6% | 2.8% | For room 98% |
| A gray link; gray servers | 5% rebuilt | 5.5%; 5.5% | They also miss 8.1% and 9.5% |

- **The control already misses ten times the goals,** and the simulator gave it 0.008% with a slower model. Its median was 30 ms, so half of the deadline was gone. The simulator has no TLS, and no TCP window on the two hops. That was not traced.
- **Reno caused the collapse under loss.** With 100 photos a second behind a proxy on four cores, a build from before it missed 2.1% and one with it 84%. Other changes lie between those builds too. Reno may also have cost the other rows in three zones, which were not run again.
- **The quota on servers was in effect none,** since they used over 70% of their cores.
- **Less than 47% can be missed at 1.9,** as small files are likelier to fit.
- **A link at 0.8 is no better than 0.5's 6% to 9%.** Files vary in size and a mean one took 3.4 ms of the link. The simulator gives 4.2% for rows and an 18 ms model, and 0.35% for files and an 8 ms one.

## A mistake in the script
It sized a capped link by the bytes of a run with redundancy, so a load of 1.9 times was really about 1.6. It now measures one job for each photo.
