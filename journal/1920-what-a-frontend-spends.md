# 1920. What a frontend spends

**The problem.** Four goals for a frontend's cost were missed or unmeasured. We measured them all at `ec50b85d`, and found no gap that a small change would close.

All runs had six cores of an EPYC virtual machine whose other cores were busy. Segments were counted in a network namespace, under Reno, for 10 s of steady traffic. `perf` counted the system calls of all of a frontend's threads.

| | Goal | Runs | Stolen |
|---|--:|---|--:|
| TCP segments a query on `noisy`, at half size | 7 | 6.82, 6.88, 7.18, 6.76 | 0.1-0.5% |
| The same for `7f21f53`, in turns | | 10.9, 11.7, 13.1, 10.7 | 0.1-3.2% |
| On `noisy` at full size | 7 | 6.99 | 0.1% |
| On `slice` | 5.5 | 6.02, 6.01 | 0.1-0.2% |
| System calls for a photo with Lite2: 150 a second, deadline 60 ms | 20 | 18.2 | 0.1% |
| With a deadline of 42 ms: 150, 250 and 250 a second | 20 | 24.8, 24.9, 24.8 | 0.1-0.3% |
| CPU for a query on `slice`, us | | 263, 230, 274 | 1.2-2.0% |
| The same for `f8a2ef6`, in turns | | 140, 177, 179 | 0.1-4.3% |
| Their ratio | 0.75 | 1.9, 1.3, 1.5 | |
| The idle serving thread's wake-ups a second, with an HTTP connection | 20 | 17 | |
| With a gRPC one | 20 | 483 | |

The rows for CPU and system calls are of builds with link-time optimisation. Without it a photo costs 3.2 ms, and with it 2.0.

At half size `noisy` missed 0.98%, 0.07%, 0.12% and 0.17%, and `7f21f53` 0.15%, 0.22%, 0.22% and 0.47%. We took the first pair for a regression, and the next three did not bear that out. At full size, with every system call traced, it missed 4.3%.
The photos went to one frontend and five servers of one lane, which shared the six cores with the load generator. The four runs missed 0%, 0.5%, 12% and 16%.

## Segments

Of `slice`'s 6.0, the request and its response are 2, and 1.26 jobs with their outputs 2.5. Bare acknowledgements are 1.2, which [1481](1481-the-frontends-path.md) could not reduce. That leaves 0.3, so the goal needs fewer extra jobs.

## System calls

A tighter deadline brings more messages from the servers: 3.4 reads of links for a photo, against 1.6. Each costs two `epoll_wait`s, and often sets the timer.
One epoll in place of two would save at most 3.5 calls, which still misses the goal. All waiting is 3.6% of a photo's CPU and the timer 0.1%, while decoding is 70%. So we left the loop alone.

## CPU

Link-time optimisation of the whole program in one unit gave 213 and 232 us, against 230 and 219 in turns. A photo took 1.88 ms against 2.00 and 2.15, but those two runs were traced. The build took 7.7 minutes against 4.2. We did not keep it.

## Wake-ups

The reason in [1660](1660-the-floor-of-a-frontends-cpu.md) stands: without fast ticks, either a burst of gRPC calls after a silence is refused, or a late answer can get out. The ticks cost 1.4% of a core. With a store in a folder, the thread that polls it wakes 21 times a second more.
