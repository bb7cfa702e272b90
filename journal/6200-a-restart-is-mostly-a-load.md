# 6200. A restart is mostly a load

## The problem
`rollout-and-restart` should miss 0.5% in its worst five seconds, and its rollout should finish. It missed 9% to 19%, and did not.

## A timeline
[A patch](6200-marks.patch) for `144fc890` and [a script](6200-timeline.py) put a run's events beside its misses. This is Lite2 in floats at 640 a second, on 24 cores of a Zen 5. Builds had the other eight, and a job's time wandered from 13 to 16 ms.

| Seconds | What happens | Missed % in each half second |
|---|---|--:|
| 0 to 0.3 | A server drains and exits. | 0 |
| 0.3 to 1.5 | It loads. Smaller jobs make up for it, and 12% to 17% are rebuilt. | 0 to 1 |
| 1.5 to 4.0 | It still loads, and the allowance of smaller jobs is spent. | 3 to 17 |
| 5 to 10 | Every server loads the new version in idle time. None is away. | 0 to 24 |
| 10 to 14 | They still do, and the next one restarts and loads both versions. | 7 to 28 |
| 14 to 20 | The loads end. | 0 to 13 |
| 20 to 30.5 | The canary runs, with a third restart, and is promoted. | 0 to 2 |

So the largest share came from loads in idle time ([6201](6201-idle-time-was-not-free.md)), and the next from the time that a server is away. That was 3.2 to 4.0 s, of which 0.3 was its drain and the rest its start and load.
A frontend takes 0.2 s from its start to its model, and proxies are back 0.1 s later. Frontends use a server within about 0.3 s of its load. We changed neither.

## Where a load's time went
These are ms of CPU in one load of that bundle, whose parity model has nine sizes. It took 3.1 s, and 250,000 page faults were 0.9 s of that.

| | The model | Its parity model |
|---|--:|--:|
| Reading and hashing, in the server and again in its loader | 140 for both | |
| ONNX Runtime optimises it | 270 | 110 |
| Planning the kernels | 135 | 600 |
| Comparing their bits with the runtime's, in three passes | 215 | 780 |
| The race between the two | 120 | 100 |
| Warming the loader | 200 for both | |
| Known answers, and warming three workers | 440 for both | |

The runs that check answers and the runtime's own opening come to about 1.6 s, which is the least that keeps every check.

## What we changed
No comparison and no probe was dropped.

| Change | Gain by itself |
|---|---|
| A sum's rounding was checked on 65,536 pairs for each of the nine sizes. It is now checked once. | About 0.1 s, by the profile |
| The loader gave every freed block back at once. It now keeps those under 4 MiB. | With the first, 115,000 fewer faults and 0.3 s less in the kernel |
| The comparisons' warm runs count as turns of the race. | About 0.13 s, by the count of runs |
| A load that is not in idle time puts both models on the kernels side by side. | The model's 0.7 s are off the path, if a core is free |

We timed them only together. The second and fourth cost memory, so a load does without them unless its limit leaves 1 GiB and five times the bundle, and after it has been killed once.

| MB, before and after | Floats | Int8 |
|---|--:|--:|
| The loader's peak, one model after the other | 204, 220 | 147, 182 |
| Its peak, side by side | 315 | 202 |
| What it keeps afterwards, side by side | 54, 67 | 35, 38 |

## Results, with 6201
Each row is one run of 60 s, and the two programs took turns. The rates are 80% of the full rate, and the servers' cores were 86% to 93% busy. The runs after with seeds 1 and 2 are of earlier forms of 6201.

| | Seed | Worst five seconds % | Missed % | Away, s | The rollout |
|---|--:|--:|--:|--:|---|
| Floats, before | 1 | 16.8 | 3.4 | 3.2 to 4.0 | 26 s |
| After | 1 | 6.6 | 1.4 | 2.2 to 3.2 | Still paused at the end |
| After | 1 | 9.9 | 1.8 | 2.1 to 3.2 | 32 s |
| Before | 4 | 12.8 | 3.0 | 3.1 to 3.6 | 51 s |
| After | 4 | 3.9 | 1.2 | 2.3 to 3.3 | 53 s |
| Int8, before | 2 | 4.6 | 1.1 | 1.8 to 1.9 | Rolled back |
| After | 2 | 4.8 | 0.73 | 1.4 to 1.7 | Rolled back |
| Before | 3 | 13.6 | 2.2 | 1.9 to 2.1 | Rolled back |
| After | 3 | 1.1 | 0.17 | 1.3 to 1.8 | Rolled back |

**Neither goal is met.** We did not play `servers-vanish`.

## What stands in the way
- **The five servers that are left are full.** At these rates they need about ten lanes of ten. Misses stay near 1% while smaller jobs are allowed, and jump to 10% or more once they are not, which is far more than the work that does not fit.
- **A server that restarts during a rollout loads two versions,** and has no core to spare for working side by side. In floats it is away for 2.5 to 3.3 s, against 2.2 with one.
- **In int8 a sound canary is rolled back,** in all five runs, old and new. It missed 4% to 22% beside the old version's 0.6% to 3.7%, so the judge was right by its counts. Many misses came while no server was away and the median was 13 ms, mostly in one zone, which had often just had a restart. Single queries were refused after 30 to 55 ms while later ones took 11.
  With [a line for each miss](6200-misses.patch), on `7c60a971`, such jobs had mostly been sent at once and handed back after 15 to 30 ms, where the frontend expected a wait of 2 to 15. We did not find why the canary's fare worse. We guessed at a stale mark of saturation and at spilling to other zones, and neither was set.
- **A restart raises the canary's alarm,** and each pause costs 7 to 20 s. One frontend that had just started missed 23 of its first 36 requests.

## Not tried
- Offering a version before its parity model would about halve the time away. The rest of the load would then fall on a full server, and frontends would have to know.
- Joining with the current version alone would leave the new one to idle time, which takes longer than the ten seconds between restarts. No promotion would then find all servers ready.
- Keeping a load's verdicts on disk would help only a restart of the same program, and most are upgrades.
- The last pass of the comparison runs the kernels again only to feed the rest of the model. Keeping their outputs would save 0.16 s.
- The drain's 250 ms could end once every frontend has hung up.
