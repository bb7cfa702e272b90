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

## A mistake in the script
It sized a capped link by the bytes of a run with redundancy, so a load of 1.9 times was really about 1.6. It now measures one job for each photo.
