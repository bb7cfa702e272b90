# 1802. Loads give way, and take no turns

**The problem.** At 80% busy on one-core servers, a rollout should miss 0.1%, and 0.5% in its worst five seconds. On a quiet Zen 3, one on 21 servers missed 3.9% and 14%, and had not finished after a minute.

## A full server loaded at the usual priority
With five servers on a core each, [1461's script](1461-rollouts.py) missed 11% in five seconds. A profile showed one of the five loads outside the idle class, and its two seconds had 99 of the 183 misses.
That server had had no idle time for one second, which we took to mean that a load would starve. So a load competed with queries just when they could least bear it.

A load now begins in idle time whenever queries have half of the server's cores. It still starts again at the usual priority if it gets nowhere for 10 to 20 s.
The opposite case was wrong too. On a tenth of a core a load stayed in idle time to its end, even if other programs had the rest, so 11 s of CPU could take 110. It must now get half of what the server's own queries leave. We did not time that by itself.

## Turns gained nothing
[Spacing the loads](1681-loads-take-turns.md) made a rollout longer the busier the fleet was. These runs have the fix above. Each cell has missed % in all, and in the worst five seconds.

| | Turns | It took | In the rollout | Outside it |
|---|---|--:|--:|--:|
| 5 servers on a shared Zen 5 | No | 22 s | 0.61, 1.7 | 0.75, 2.1 |
| | Yes | 51 s | 0.75, 2.8 | 0.15, 0.38 |
| | No | 21 s | 0.27, 0.45 | 0.66, 1.6 |
| 21 on a Zen 3, with 7% stolen | Yes | 42 s | 1.7, 5.1 | 1.7, 11 |
| With none stolen, and about 60% busy | No | 17 s | 0, 0 | 0, 0 |
| With none stolen, and 68 to 87% busy | No | 19 s | 0.018, 0.08 | 0, 0 |

The last three are by [this script](1802-rollout-timeline.py), whose calibration left two of them short of 80%. With no turns, loads took as much CPU as a fifth of the lanes for nine seconds, and the goal still held. So the turns are deleted, and loads begin at random within two seconds.
**We did not find why the first run missed so much,** 40 to 55 s after its order. No quiet run with turns has a timeline.

## Other figures
These are from seven cores of the shared Zen 5.

| | Goal | Measured |
|---|--:|--:|
| A rollback in overload, soon after a rollout, once | 2 s | 0.8 s |
| The same later, over a load's own time | 2 | 2.7 |
| Lite2's job over the bare runtime's, in three runs | 1.08 | 0.89 to 0.92, and 0.90 to 0.93 in CPU |
| ResNet-50's in int8, in five | 1.08 | 1.07 to 1.09, and 1.08 to 1.10 in CPU |
| Quantising ResNet-50 or DINOv2-small alone, once exported, on 1,000 crops of 250 photos | 60 s | 53 s each |

Checksums are 8% of that int8 job. A CRC in AVX-512 in place of XXH3 gained under 1%.

**Without LTO, Lite2 took 46 ms on our kernels and not 21,** since an iterator in the inner loop was not inlined. That spoilt our first two runs. The kernels are now built as one unit.

**A bundle with parity can still answer a little less than its bare model.** Two fleets of three servers got the same photos for Lite2 at the same moments. With a deadline of 1.6 times a request's usual time or more, they were within 1.6 points at any load.
At 1.05 to 1.3 times, parity answered less in 11 of 16 comparisons, and by 3 points on average. A deadline that is 0.2 ms shorter costs as much there. We did not find the cause.
