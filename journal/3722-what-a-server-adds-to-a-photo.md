# 3722. What a server adds to a photo

**The problem.** A server added about 2.5 ms to the 6.7 that its kernels took for Lite2 in int8 ([3460](3460-mobile-networks-in-int8.md)). The goal was 5% of its CPU outside the model's arithmetic. **That was missed: it is about 10%, from about 25%.**

**The account.** [This script](3722-overhead.py) sends real JPEGs one at a time to a server with one lane, on a Zen 5 that was shared with much other work. These are shares of `perf` samples of all of the server's processes, from one run each.

| | Before | After | Why it changed |
|---|--:|--:|---|
| Checksums of code, and of the runtime's weights | 7.0% | 1.8% | This entry, and the head moving to the kernels |
| The kernels' own checksums, apart from what their loops do | 3.6% | 0.8% | The kernels |
| ONNX Runtime, for the head | 2.7% | 0 | The kernels run all of it |
| Making floats, copying and clearing | 4.0% | 1.1% | The kernels read pixels |
| The worker's system calls and interrupts | 1.7% | 1.7% | |
| The serving loop | 5.5% | 4.7% | A file is shorter than a row |
| Other threads | 0.5% | 0.2% | |
| **In all** | **25%** | **10%** | |

The lane now decodes too, which is 16% of the new total. Another 2.5% is allocation and searching, which looks to be mostly the decoder's and is not counted above. Nor are probes, at one inference for each worker every 3 s.
With three full lanes the same parts came to 10%, and in two runs with the long wait between trims that is described below, to 15%.

**Why 8 MB of code was read.** A job used about 150 pages of our program, and some 1,400 were mapped. The loader learned the pages of an inference, but not those of a worker's own path around it. This kernel maps in a whole large folio for one touch, here 32 to 128 pages.

| Change | Pages in each reading |
|---|--:|
| Before | 2,050 |
| The loader sends itself a job, a worker lets go of strays, and 318 relocated pages move to a file in memory so that they can be unmapped | 710 to 830 |
| The lane decodes, the loader decodes three JPEGs, and a job that never entered the runtime skips its 223 pages | 370 to 590, and 900 after a rare path |

The first of those took a server's CPU to 0.95, 0.97, 0.96 and 0.96 of what it was, in four runs of alternating turns. Its three parts were not timed apart.
The rule is the same as before: whatever a job has used is mapped in, and is read before its output leaves. A fault in a relocated page that no job uses is now found only when one does. Our own program is now sealed for every model.

**Wrong guess.** Letting go of strays costs a listing of 26,000 pages for each that comes back, which was 0.4% with a trim every 128 jobs. We tried 1,024. Rare paths then took most workers from 500 pages to 940, which cost more. A trim now follows 65,536 pages read, so it comes sooner when there are many.

**Not built.**

| Option | Why not |
|---|---|
| Each worker finds its own pages by splitting its mappings | That takes a lock which all processes share ([1620](1620-worker-processes.md)) |
| It finds them by unmapping halves | A page that a quarter of photos use passes for unused, and the search never ends |
| Seal only the kernels' range of addresses | The linker puts their generic functions and constants elsewhere |
| Skip `/proc/self/statm` after each job, which is 0.3% | It is what shows a page that a debugger has written |

**The floor.** The loop makes about 15 system calls for a job, and wakes twice, with caches that an inference has emptied. With three full lanes it took 276 µs: 58 to send, which on loopback includes the receiver's half, 46 to sleep and wake, 37 to receive, 19 to talk to the worker, and 100 spread thinly over our own code. Timers and clocks were under 10.
That and the worker's system calls are 6%, so 5% needs a worker that reads its jobs from the socket itself, or several jobs for each wake-up.

**Memory** with four lanes, in MB that belong to no file. The bare runtime had one session, four threads and no parity model, and 23 MB of its figure is Python's.

| | A server | ONNX Runtime | Ratio |
|---|--:|--:|--:|
| Lite2 in int8, with a parity model | 84 | 66 | 1.27 |
| Lite2 in floats, with one | 112 | 130 | 0.86 |
| ResNet-50 in int8 | 91 | 98 | 0.93 |
| ViT-B in int8 | 159 | 242 | 0.66 |

**Cost.** A load takes two more inferences, and reads all of our program once.
