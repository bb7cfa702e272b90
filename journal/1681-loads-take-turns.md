# 1681. Loads take turns

*Replaced by [1802](1802-loads-give-way-and-take-no-turns.md).*

**The problem.** Rollouts missed most in their first seconds ([1461](1461-rollouts-at-80-percent.md)). By reading, only a server with no idle time waited for a turn, so at 80% busy nearly all fetched and loaded within the same two seconds. Frontends hashed at the usual priority.

**The choices.**
- *A window that the rollout's driver moves on* would follow the true time of a load. Each move is a change that every node reads, which takes seconds at 10,000 nodes. We did not build it.
- *Random turns* bunch in a small fleet.
- We chose *a place by name,* from one read of at most 64 keys, and a random one in larger fleets. A server waits for its place times a spread, by which loads take about a quarter of the idle lanes. It goes by its own lanes and the model's size.

A fetch that gives way now runs at nice 10, on frontends too. At 19 a large file starved.

**Figures.** [1461's script](1461-rollouts.py) ran Lite2 on four one-core servers at `ad05aba9`, in turns with a build that had no spread. Each cell has missed % over the rollout, in its worst 5 s, and in the worst 5 s before the order.

| | Run 1 | Run 2 | Run 3 | It took |
|---|--:|--:|--:|--:|
| With the spread | 3.8, 16.4, 8.6 | 0.15, 0.58, 0.36 | 0, 0, 0.43 | 52, 20, 25 s |
| Without | 1.1, 4.1, 0.44 | 0.12, 0.32, 0 | 0, 0, 0.17 | 25, 13, 14 s |

**These show no gain, and the goal of 0.1 and 0.5 held in one run of three.** Other work on the machine moved the servers between 67% and 86% busy, which decided more than the build did.
The spread is meant for many servers that share memory and hyperthreads. One run of 21, by `benchmarks/photo_fleet.py`, passed its time limit and gave no figure. If such a run shows no gain either, the spread should go.
