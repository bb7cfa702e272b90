# 3723. Threads that spin, but not for long

**The problem.** With `--inference-threads`, ONNX Runtime's threads slept between operators, so that an idle server would use no CPU. Each operator then had to wake them.

The runtime can stop spinning when a run ends, and recent releases can limit each spin. [This script](3723-spinning.py) tries those in turns, on the bare runtime. The machine was shared, and we could not keep other work off the cores. These are medians in ms.

| | One thread | No spin | 50 µs | 1 ms | No limit |
|---|--:|--:|--:|--:|--:|
| Lite2, two threads, in two quiet runs | 20.1, 16.6 | 14.1, 14.1 | 13.0, 12.4 | 12.8, 12.2 | 12.4, 12.2 |
| ResNet-50, two threads | 45.1 | 29.2 | 27.6 | 27.4 | 27.5 |
| ResNet-50, four threads | 56.9 | 27.6 | 24.5 | 22.5 | 22.6 |
| Lite2, four threads on four cores with two busy loops | 22.9 | 23.9 | 25.3 | 41.1 | 61.2 |
| Lite2 in int8, the same | 10.5 | 14.6 | 18.8 | 21.7 | 32.4 |
| ResNet-50, the same | 78.3 | 61.7 | 59.2 | 128.9 | 109.7 |

**Wrong guess.** That spinning through a run is free. A thread that spins holds a core which the thread that it waits for may need. Most of our other runs with four threads looked like the last three rows, with no busy loops of ours.

**The decision.** A spin ends after 50 µs, and with the run. That gains 5 to 12% on free cores, which is most of what there is to gain. On shared cores it lost up to half in our worst run, where no limit made a run two or three times as long.
A release of the runtime that does not know the limit spins through the run. No fleet was measured.
