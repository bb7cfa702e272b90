# 3420. Sending jobs ahead of their lanes

The [patch](3420-sending-ahead.patch) is the design as it was first measured. Release 0.6 goes further, and reserves nothing (3750).

## The problem
[2900](2900-where-the-lanes-time-goes.md) found a sixth of all lanes' time idle under grants on a slow network. On twelve machines, release 0.5 missed 25% to 35% at four fifths of its servers' rate.

## A simulator that shows it
`benchmarks/grid.py` plays the real core on simulated cores, with the sizes of EfficientNet-Lite2 in int8 and servers that are frozen 1% of the time. A job's time has a sigma of 0.1, and 4 ms of the deadline are set aside for decoding.
These are missed %, for the scheduler of 0.5. The simulations are the mean of seeds 2 and 3.

| | Real | Simulated |
|---|--:|--:|
| Sixteen lanes on loopback, at 0.8 and 1.5 of the full rate | 0.02-0.20; 38-44 | 0.02; 37 |
| The same with the 7.5 ms that the relay gave | 10-15; 46-47 | **5.0**; 40 |
| Twelve machines at 0.5, 0.8, 1.05 and 1.6 | 1.5-4; 25-35; 53; 73 | **6.9**; 31; 52; 77 |
| The same with `plain`, at 1.6 | 58 | 45 |
| Two of five servers slowed | 4-8 | **1.0** |

The twelve machines have one guessed figure, a mean jitter of 3 ms on each message. The three in bold may be out by more than a factor of two. The simulator has no time for a row's bytes and no stolen CPU.
The grid's `ideal` is one queue with exact answers only, and draws its own arrivals and stalls. A short run of it is no strict bound.

## The options
Each was built in the core, behind switches ([the patch](3420-candidates.patch) has all but the ninth, and applies before this change), and played on seed 1 for 12,000 to 20,000 queries at 0.8 of the full rate. *Traced* is four servers of four lanes, 7.5 ms away. *Wide* is 96 servers of one lane and 20 frontends, 6 ms away. Jobs take 22 ms there.

| Missed % | Traced | Twelve | Wide |
|---|--:|--:|--:|
| Reservations, as in 0.5 | 4.3 | 29 | 0.29 |
| Grants two round trips early | 20 | 27 | **0.14** |
| That, and never asking first for a free lane | 6.8 | 27 | 0.38 |
| That, and a short queue counts as free | 0.34 | 0.36 | 5.2 |
| More grants than lanes, and short queues | 0.26 | 0.33 | 0.52 |
| The servers' queues, as for accelerators | 0.28 | 0.34 | 3.8 |
| Any queue, with late binding's choice of job | 0.47 | 0.27 | 7.5 |
| Queues of one round trip, the shortest first | 0.43 | 0.27 | 7.1 |
| That, with all such queues ranked alike | 0.30 | 0.27 | 5.8 |
| **That, with chance added to each queue** | 0.24 | 0.30 | **0.14** |

The last two rows also notice stalls sooner, as do the four with changed grants.

- **Earlier grants made it worse.** We took them for the obvious cure, and did not trace why they fail.
- **Grants beside short queues lose in a flood.** They gave 0.71 to 0.83 of the full rate on the twelve machines, against 0.93 with no grants.
- **Chance matters more than depth.** Frontends that hear the same reports choose the same server. Depths of half a round trip to three differed little.
- **Stalls are most of what is left.** Halving the heartbeat and the grace took 0.19% to 0.13% at 5 ms. Ordering a server's queue by deadline gained nothing.
- **A frontend must not switch back and forth.** Our first version reserved whenever any server had a job that yields. A spot check is one, and misses rose from 0.14% to 16% on the wide fleet.
- **A job's turn in a queue has no round trip in it.** With one, a lone frontend took the queues for full, and missed 23% of a 4 ms model's queries at 6 ms.
- **Beside a slow model, a quick one needs its reservations.** At 2 ms it missed up to 0.29% when sent ahead, against 0.01%, though the slow one missed fewer. Reserving for 2 s after each slow answer switched too often, and the slow model missed up to 4.9% against 2.8%. A minute gives the old figures exactly.

## What we chose
From a round trip of 1 ms, a job joins any healthy server's queue that is at most a round trip long, and otherwise waits at its frontend. Servers and the wire are unchanged.
Reservations stay on one machine, for work that yields and the models beside it, and where a server ends a job less often than every four round trips. There sending ahead missed no fewer, or took 1.5 to 1.7 rows a query against 1.05.

These are seeds 2 and 3, in missed % with rebuilt % in brackets.

| | Before | After | `plain` | `resend` | Ideal |
|---|--:|--:|--:|--:|--:|
| Traced | 5.0 (5.8) | 0.29 (3.6) | 1.2 | 1.6 | 0.30 |
| Twelve, at 0.5 | 6.9 (3.6) | 0.22 (0.3) | 0.31 | 0.41 | 0.002 |
| Twelve, at 0.8 | 31 (2.8) | **0.33** (1.3) | **0.21** | 0.96 | 0 |
| Wide | 0.26 (3.0) | 0.11 (4.6) | 4.4 | 1.3 | 0.02 |
| Wide, with eight lanes a server | 0.23 (3.2) | 0.004 (0.2) | 0.23 | 0.14 | 0.03 |
| Exact share of the full rate in a flood: traced; twelve | 0.82; 0.36 | 0.93; 0.86 | 0.91; 0.89 | 0.94; 0.90 | 0.98; 0.99 |

The race's five points, the slowed servers and six workloads with an injected delay give the same figures as before, to the last digit.

The 144 `net` points have four models, three numbers of frontends and three loads. These are short runs of seed 1, which we also tuned on. Each cell has before and after.

| Round trip | 2 ms | 4 ms | 6 ms |
|---|--:|--:|--:|
| Most missed at 0.8, % | 0.14, 0.15 | 6.2, 0.13 | 35, 0.11 |
| Points of twelve with at most 0.1% missed and 1% rebuilt | 7, 9 | 4, 8 | 1, 8 |
| Least exact share in a flood | 0.72, 0.94 | 0.35, 0.92 | 0.28, 0.90 |
| Most rows for each query at 0.8 | 1.06, 1.33 | 1.07, 1.22 | 1.05, 1.17 |
| Most rows for each query in a flood | 0.74, **2.5** | 0.73, 1.8 | 0.72, 1.6 |

## What it costs
- **More rows cross in vain,** most with one frontend for each lane, in a flood.
- **At 2 ms a slow model misses a little more:** 0.034% against 0.013% for 31 ms, and 0.032% against 0.021% for 22 ms, in 78,000 queries.
- **Frontends that reserve lose to those that do not.** With half of each kind in a flood, the fleet missed 34% and its worst frontend 69%. At 0.8 and a round trip of 1.4 ms, a mix missed 0.15%, and either kind alone 0.03%. An upgrade from 0.5 has such a mix.

## On real processes
Nothing is shown yet. One server of two lanes, two frontends and `bench` shared four cores of a machine whose load was 50 to 115, at 6 ms. In turns, this missed 41%, 9.9% and 9.3%, and release 0.5 missed 13%, 7.0% and 18%. No run broke a promise.
