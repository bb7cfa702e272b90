# 1801. What workers cost a quick model

**The problem.** On `kestrel`, [servers took 1.8 times the CPU of release 0.3](1730-workers-and-our-kernels-on-real-machines.md). We hoped to get back to 1.1, **and reached 1.5.**

**The method.** One release's figure moved between 284 and 422 us a query with the machine's neighbours. So three builds each played a quarter of `slice` at the same time, on the same seven cores of a Zen 5, and the ratio then held to 2%. None had LTO, and under 1% of the CPU was stolen.

| us a query, from a profile | 0.3 | With workers |
|---|--:|--:|
| ONNX Runtime | 120 | 122 |
| Reading the runtime's code after each job, and asking the kernel which pages | 0 | 100 |
| The rest of the kernel, which is mostly wake-ups | 105 | 195 |
| Our own code and the C library | 135 | 190 |

We had suspected that jobs went round many workers with cold caches. They do not, and the runtime's own time is the same.

**The options,** from [this patch](1801-options.patch). Each is one run, as a ratio to 0.3.

| | Reading the code | Not reading it, as a bound |
|---|--:|--:|
| As it was | 1.56 | 1.31 |
| The worker is kept to the serving loop's core | 1.48 | |
| The same, and the loop yields to it | 1.50 | 1.21 |
| The same, and the loop keeps to that core while it waits | 1.56 | 1.25 |
| Reading 318 pages and not 389: only those of later runs, with relocated ones moved to a file | 1.55 | |

A quicker checksum cannot help much. For 380 scattered pages ours takes 54 us, one of AES rounds 43, and a plain XOR 43.

**What we kept.** A job of under 1 ms that is alone on its server runs on the loop's core, and is let go at its first look. In three runs that took 1.56, 1.59 and 1.58 to 1.50, 1.52 and 1.55.
A single row's answer came 95 to 170 us sooner, and 32 rows on one lane took 6.9 ms in place of 7.6. Release 0.3 takes 3.2.

**What we did not build.**
- One reading in the serving process could vouch for all outputs that wait. By arithmetic that gives 1.4 here, but outputs wait only under an injected delay, so a real model would gain next to nothing.
- The injected delay could run its real inferences in bursts, with warm caches. That changes the benchmark for one release only.
- With the model in the serving process, one input could end a server again.

So a job costs about 0.15 ms more than in 0.3, which is under 1% of a photo model's. A run of many servers with an injected delay needs half as many cores again.
