# 1660. The floor of a frontend's CPU

**The problem.** On `slice` a frontend spent 1.5 times the CPU of the first version, `f8a2ef6`, on a query: 305 and 309 us against 205 and 223. The goal was 0.75. **We did not reach it.**

All figures are from six cores of a busy EPYC virtual machine.

## The floor

| Of 305 us | Share | us |
|---|--:|--:|
| The kernel: sending 21%, switching tasks 11%, receiving 4% | 44% | 135 |
| The core, with what it calls | 16% | 50 |
| Transport, edge, dispatch, wire and tokio | 40% | 120 |

The goal is 154 us. The kernel alone is 0.66 of the first version, and with the core 0.9. No function of ours takes over 1%.
A query runs about 1,200 functions, which lie on 935 pages, after a sleep in which other processes have had the caches. Even a function of three lines then costs 0.4 us.

A query wakes the thread 1.5 times: 0.89 for links, 0.59 for clients, and **0.03 for both timers together.** It is preempted 0.8 times more. Setting the timer is 0.4% of the samples, and the loop that carries queries to the core about 2%.
So we did not build one epoll, one timer or direct calls. The queue to the core is also what shows a proxy's overload, and what lets `dispatch` take a second thread.

## What was tried

The eight frontends of one fleet ran different builds, which changed places from run to run. That cancels the machine's drift.

| By itself | CPU against the build before | |
|---|--:|---|
| **A task for each connection's timers, one lock for its state, one look at the catalog, borrowed heads, a response with no header map, and plain counters** | 0.95, 0.99 | Kept. We had guessed 0.85. |
| Optimising for size, in one unit | 1.13, 1.16 | Smaller functions, but more of them. |
| Code in huge pages | 1.06, 1.11, 1.09 | As in [131](131-where-the-extra-cpu-went.md), which we should have read first. |
| And the heap too | 1.06, 1.05, 1.08 | |
| [Reusing the blocks that were freed last](1660-recent-blocks.patch) | 1.01, 1.01, 0.99, 1.03 | The allocator's 5% did not go away with its calls. |
| Time slices of 0.5 ms, and of 20 | 1.00, 1.04; 0.97, 0.98 | |
| The linker puts the 1,200 functions together | 0.93, 0.96 | The list of symbols would have to be made anew for each build. |
| Sleeping 1 ms before each wait, so that events share a wake-up | 0.89, 0.91, 0.90 | It spends the deadline. |

A build guided by a profile was not tried, and is the best lead that is left.

**All together,** with the core no longer hashing every input, the frontends took 266 to 277 us. That was not in turns with the others. When we ran those, the host was taking a quarter to a half of the CPU and every build missed many queries, so they show nothing.

## Links

A row of over 8 KiB is now written from where it is, with its frame's head in the same call, and whole frames are decoded where they were read. A link no longer keeps a buffer as large as a photo. We did not time that by itself.
With the demo's model, a JPEG took 12.2 system calls before and 11.6 after, counted by `perf stat` at 310 a second. That is not the model of [1481](1481-the-frontends-path.md), so it does not compare with its 24.

## An idle gRPC connection

The serving thread wakes 18 times a second with an idle HTTP connection, no more with a proxy's beside it, and **470 with a gRPC one.** The kernel keeps only the last stamp of packets that wait, so only a recent tick shows that a burst of calls is fresh.
With slow ticks the first burst after a silence would be refused. Asking the scheduler misses a virtual core that was away, and would let a late answer out. We kept the ticks.

## Late refusals

After a freeze, 43% of the time goes to system calls, 28% in sending. The hasty among thousands cannot all leave within 10 ms at that price, and we found no queue that holds them needlessly.
A refusal's body is now written without a JSON tree. On six crowded cores 12,000 to 18,000 refusals were still late after eight freezes, and 13,000 in a flood of 100,000 requests a second.
