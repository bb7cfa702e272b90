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
- **A self-check gives way to jobs for 30 s,** and not for one. At the usual priority it halved the speed of the jobs beside it.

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
