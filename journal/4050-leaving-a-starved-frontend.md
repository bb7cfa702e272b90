# 4050. Leaving a starved frontend

## The problem
On twelve machines, frontends whose machine lost a fifth of its CPU decided every run ([3970](3970-twelve-machines.md)). Proxies were meant to leave them, and had never been tried with photos at rate.
In simulation they missed 0.044% where stock clients missed 0.70%. That is 30,000 photos a second and 40 frontends, of which 13 pause for 30% of the time in bursts with a median of 6 ms. The code showed two causes.

- **A proxy forgot.** It judged a frontend by eight round trips, and left out those over 15 ms. A starved machine is prompt between its pauses, so a few lucky pings let it back.
- **It looked too late.** A response was overdue at 40 ms, though most came by 20. A collection that began at 45 ms had no time to dial, or to run a job that had never left.

## What was built
- **Lateness.** Each reply is late or not, and counts for the time since the one before, so ten pings a second judge like a thousand calls. Two late replies close together put a frontend out, and four good seconds bring it back.
- **A response is overdue once nine in ten would have come,** between a third and two thirds of its deadline.
- **A silence is borne four times as long while nobody at all is heard,** since the trouble is then our own path.
- **At most a third of the frontends are out for lateness.** With half of twelve out and the rest 84% busy, the simulator missed 0.14%, against 0.02% before. With the limit, and other changes to the scheduler, it missed 0.002% and 0.003%.

The first two took the simulation from 0.044% to 0.0003% and 0.0017% (two seeds), halved the calls that ran twice, and doubled the pings to 0.14 a call. They were not timed apart.
With a third of the proxies' own paths paused, the third took moves from 3.0% of calls to 2.1%, and left misses at 0.15%.

## On real processes
Sixteen quiet cores ran each build, with JPEGs of 122 kB, a round trip of 3 ms and servers that stall 1% of the time. A third of the frontends were stopped for 35% of the time, in bursts with a median of 8 ms. Their kernel went on acknowledging, unlike a paused machine's. These are missed % for three seeds, with [one link](4051-one-link.md) too.

| | Stock clients | Proxies before | After |
|---|--:|--:|--:|
| 1,000 a second, 12 frontends, real decoding and a delay of 12 ms | 4.4, 5.0, 4.7 | 0.40, 15.7, 0.61 | 0.085, 15.5, 0.15 |
| 250 a second, 6 frontends, Lite2 in int8 | | 0.18, 0.16, 0.11 | 0.022, 0.023, 0.044 |

The host took 8% of all CPU in the two runs that missed 15%.

## A proxy's window stayed shut
On real machines, callers with starved machines then missed 55% to 82%, mostly as refusals within 2 ms. That was the window for a full network ([2496](bugs/2496-proxies-kept-a-full-network-full.md)). It had been one for each of three links, and now began sooner. It shrank for any trip 5.6 ms over the quickest, which on an uneven path is most of them, though the calls were answered.
It now shrinks only while most calls fail. These are simulated, with the proxies' path paused for about 18 ms in each 60.

| | Missed there | Answers a second on a full network |
|---|--:|--:|
| Before | 44.0% | 450, 439 |
| No window | 35.6% | 0, 0 |
| While under 30% fail, each trip adds 0.125 jobs | 40.3% | 452, 449 |
| While under half fail, 0.125 | 36.2% | 429, 436 |
| While under half fail, 0.5 | 36.0% | 425, 411 |

We took 0.25. Our own runs had missed this, since neither `bench` nor the simulator lets a fault fall on a proxy.

## What failed, or was not built
- **Keeping more time for the way back on an uneven path** gained nothing (0.149% and 0.165%, against 0.152%).
- **A frontend could report its own pauses.** It does not see its network's, and all proxies would leave and return together. Their own noisy samples make the change gradual.
- **Nothing here helps a caller whose own machine stops.** Uploads that reach a paused proxy count from the start of the pause, so some are refused with time left.
- **A paused network still passes for a full link at a frontend** ([3832](3832-pacing-a-full-link.md)), if its thread runs on. With 500 jobs a second and a path paused 30% of the time in bursts of 10 ms, 0.2% of jobs found no room if the backlog left at once, and 5.8% if it took 1 ms a job.
