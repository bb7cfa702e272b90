# 1461. Rollouts at 80% busy

**The problem.** The worst five seconds of a rollout missed 37 to 57% ([1343](1343-loads-and-rollbacks.md)), in bursts at the period of the self-checks. Those now give way for longer, and a load runs the model less often ([1460](1460-reading-the-seal-at-the-speed-of-memory.md)).

**Figures,** by [this script](1461-rollouts.py), before rows were bound late. Two fleets of eight one-core servers ran side by side on a Zen 3 virtual machine, once each. The ResNet had random weights.

| Missed % | Loads run at | No order: all, worst 5 s | Rollout: all, worst 5 s | It took |
|---|---|--:|--:|--:|
| ResNet-50 | Nice 19 | 2.2, 4.1 | 4.0, 9.8 | 21 s |
| | The idle class | 0.7, 0.9 | 2.4, 7.5 | 37 s |
| Lite2 | Nice 19 | 3.1, 8.1 | 4.0, 6.9 | 14 s |
| | The idle class | 4.1, 8.8 | 3.7, 6.9 | 21 s |

**The goal of 0.5% is not met,** and this machine misses more than that with no order. ResNet-50 missed most in the first seconds, when every node fetches and hashes it. We did not trace those misses.
The idle class showed no clear gain, and a step that starves there takes five times as long, so loads stay at nice 19. Turns from the store were not built.

**A step that starves.** A step kept its low priority until it ended, which on a full core takes seventy times its CPU. The thread that waits for it now raises it once its patience is over. Linux allows that only to a privileged process.

**A canary's test that failed once** ([1303](1303-the-audit-and-the-upgrade.md)). One retrial decides all forty of its misses, so we guessed that a pause of the frontend had excused them. With pauses added it passed four times of four.
With about six times as much work as cores it never failed by its assertion, but three of eight runs passed the harness's 60 s in `deploy`. It takes 54 s on a quiet machine, and its model's load has one step that can starve for longer. So we suppose that it timed out, and have not shown it.
