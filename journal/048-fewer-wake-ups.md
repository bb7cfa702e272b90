# Fewer wake-ups, and why they did not decide `kestrel-quarter`

*`--gather-us` has since been [removed](160-one-door.md).*

**Problem.** `kestrel-quarter` missed 0.038% against a target of 0.02%, with 70% of 32 cores busy. A query
puts a process to sleep about eight times, clients included, and [that is where its CPU goes](042-where-a-query-spends-its-time.md).
So we expected that fewer wake-ups would bring it under.

## What we tried
On `slice`, for 10 s on 4 cores of an Intel Xeon virtual machine, side by side. CPU is in us a query, as
the median (and range) of six runs. It drifts by 8% from run to run, so count on the sleeps.

| | sleeps a query | frontend | server | |
|---|--:|--:|--:|---|
| Unchanged | 7.88 | 169 (157 to 179) | 245 (232 to 267) | |
| **A pulse leaves up to an eighth early, if the server is awake anyway** | 7.35 | 172 (157 to 184) | 242 (220 to 263) | Kept: 7% more pulses |
| ... up to a quarter early | 7.27 | 175 (162 to 180) | 241 (221 to 246) | 22% more pulses |
| No pulses once a job could no longer be sent elsewhere (`eb99603`) | 7.55 | 167 (145 to 179) | 245 (213 to 258) | `storm`'s p99.9 rose from 48 to 52 ms (simulated) |
| No second look at the sockets after an inference | 7.79 | 177 (163 to 181) | 258 (236 to 269) | |
| Whole-program optimisation | 7.87 | 169 (155 to 176) | 254 (230 to 267) | A four-minute build |

Early pulses save half a sleep a query. Timed alternately [on another machine](133-what-a-query-cost-in-release-0.1.md#at-a-fixed-rate),
their saving in CPU is within the noise, so we claim none. Huge pages for the heap and a larger cache in `malloc` did nothing in two runs each.
Pinning each node to one core saved 9% of the CPU, but one run in three then missed 0.074%, against at most 0.001% unpinned.

**Gathering** is the one real lever: a frontend wakes no more often than every so long, and all that came
meanwhile shares that wake-up. These are medians of four runs, and single ones at 25,000 a second.

| `--gather-us` | sleeps a query | frontend, us | p50, ms | at 25,000/s: frontend, us | server outside the model, us |
|--:|--:|--:|--:|--:|--:|
| **0** | 7.53 | 159 | 32.5 | 37 | 34 |
| 500 | 7.53 | 165 | 33.0 | 30 | 24 |
| 1,000 | 6.24 | 138 | 33.5 | | |
| 2,000 | 5.40 | 116 | 34.6 | | |

It spends the deadline, and it does not rescue a fleet that is short of CPU, whose messages wait and gather by themselves.
With half of `kestrel-quarter` on six cores, two runs each missed 10% and 22% without it, 15% and 41% at 1,000, and 18% and 2% at 2,000.
So it is an option, off by default, for those who pay for cores and have time to spare.

## What we guessed wrong
We blamed our own CPU. But half of `kestrel-quarter` on only eight cores missed 0.001%: a fleet can be
nearly out of CPU and still keep its deadline, as long as the cores are really there. What decides a run
is whether the virtual machine's host takes them away. The same two commits, alternately, in %:

| | CPU stolen | before (`bb57ba8`) | after |
|---|--:|--:|--:|
| A Xeon with a quiet host (`c5a5da5` and two small fixes) | under 0.1% | 0.0004, 0.0012, 0.0014, 0.0010, 0.0021, 0.0005 | 0.0127, 0.0019, 0.0058, 0.0007, 0.0007, 0.0005 |
| An EPYC with a busy one (`dd3a92c`) | 3.6% to 31% | 41, 1.2, 2.7 | 9.2, 3.5, 2.0 |

No run broke a promise. On the busy host, misses come in spells of seconds, with next to none in between. In the worst run the
machine got 18 cores' worth of the 24 that it wanted, and much less during its spell, which a tenth off our cost would not have covered.
The quiet host's two worst runs each had one bad second, on all frontends at once.

Even that was not the whole of it. Every run here had [a lock in the benchmark](063-a-lock-in-the-benchmark.md), which we found afterwards.
