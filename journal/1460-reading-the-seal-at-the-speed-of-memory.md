# 1460. Reading the seal at the speed of memory

**The problem.** A job took 1.12 to 1.22 times what the bare runtime does. On a Zen 5, a profile of Lite2 gave the runtime 78% of a server's CPU and the seal's checksums 11.5%. That is 14 GB/s.

**The roofline,** for 24 MB that are in no cache, on one core.

| In GB/s | Small pages | Huge pages |
|---|--:|--:|
| One stream of sums, asking for lines 16 kB ahead | 29.9 | 35.6 |
| Four streams of sums | 33.8 | 35.5 |
| Four streams of the CRC instruction | 28.5 | 29.7 |
| **The same, asking for lines 2 kB ahead** | 34.2 | 32.8 |
| Eight streams, 1 kB ahead | 30.0 | 34.0 |

So a real CRC costs no more than a sum, which would miss two opposite flips in one column. Every x86 now has that one checksum, and the choice by instruction set that went wrong on Zen 3 is gone.

**Each change.**
- **Four streams.** Lite2's 24.6 MB take 0.89 ms, and the 25.8 MB of ResNet-50 in int8 take 0.67, where 1.7 to 1.9 ms was usual. Our first version zipped iterators, which a build without LTO did not inline, and was slower than the old one.
- **The largest blocks are read first,** as they tend to be the last that a network used. We did not measure that by itself.
- **Idle cores help.** A reading is cut into batches of 256 kB, which up to three threads of the idle class take too. The lane reads again whatever they have not finished, so it never waits for one.
  The alternative was to start the lane's next job during the reading. That would not bring an output sooner, and the scheduler would need a third state for a lane.
- **One run shows which pages of code a model uses,** in place of eighteen. Linux does not map in neighbours across a change in `madvise`, so every other page gets different advice for that run. It finds the same 1,464 kB for Lite2.
  Models of over 50 ms now learn their pages too, and Lite2's load went from 1.8 s of CPU to 1.2.
- **A self-check gives way to jobs for 6 s,** and not for one. At the usual priority it halved the speed of the jobs beside it. We first allowed 30 s, which would have let a steady fault last as long on a full server.

**What did not help Lite2's inference,** in turns with the bare runtime on one core.

| | Time over the bare runtime's |
|---|--:|
| Huge pages for all memory | 1.003 |
| No memory plan | 1.024 |
| Denormals as zero | 1.007 |
| Pointwise convolutions in batches of 64, 256, 512 or all channels | 1.003 to 1.019 |
| Either depthwise kernel | 1.008 to 1.012 |

The optimised graph has nothing to take out. Every `Pad` and `Clip` is fused, and its one reorder takes 6 µs. Pointwise convolutions are 76% of its time, and run at about 80% of the core's peak.
Kernels of our own might gain a sixth on this one network, by arithmetic, and nothing on ResNet-50 in int8. We did not write them.

## On one core
By [the same script](1341-overhead.py), one run each on a Zen 5 whose other threads were busy. **The goal of 1.08 is not met there.**

| Over the bare runtime's | A job's time, before | After | Its CPU, before | After |
|---|--:|--:|--:|--:|
| Lite2 | 1.118 | 1.088 | 1.133 | 1.102 |
| The same with four spare cores | 1.154 | 1.084 | 1.166 | 1.143 |
| ResNet-50 in int8 | 1.131 | 1.091 | 1.142 | 1.099 |
| The same with four spare cores | 1.154 | 1.062 | 1.161 | 1.154 |

So the helpers buy time with CPU.

## With twenty servers at once
On a Zen 3 virtual machine, our jobs seemed to take 1.25 times what the bare runtime does, and we suspected our own wake-ups. [This patch](1460-phases.patch) times each phase, and changes one thing in each second.
With half of the machine given to Python workers behind Envoy, their inferences took 32.4 ms and ours 33.4. Both ranged from 25 to 43, we suppose by whether the host shared the core. So most of that gap is not ours.

| Mean ms, of about 3,000 jobs each | Inference | Seal |
|---|--:|--:|
| As it is | 34.5 | 2.07 |
| No helpers | 33.7 | 3.24 |
| No seal | 33.4 | |
| No self-checks | 34.2 | 2.04 |
| The lane spins between jobs | 34.8 | 2.05 |
| The lane is pinned | 33.9 | 2.09 |
| The serving loop is pinned beside it, with no helpers | 35.5 | 3.51 |

Huge pages, and a session with the runtime's own allocator, gained nothing either. A job had 3 page faults and 0.4 context switches.
Twenty cores that read at once got 4.7 GB/s each with our checksum, and 5.7 with the best sum. What is left is to free the lane before the reading, which is 5% of its time, or kernels that check each weight while it is in the cache.

## A check that held up every lane
On a crowded machine, three lanes of a sound server passed their time limit together, with the demo's model. Lanes that run at once often make a reading of its seal differ for a moment: 11 times in 400 jobs, and never for Lite2 or ResNet-50.
The next reading then waits for all runs to end and holds up new ones, and we suppose that one of those runs was a check that starved in the idle class. A lane now reads up to three more times first, and a model of under 1 ms is checked at the usual priority.
