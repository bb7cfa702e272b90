# One loop for each node

## The problem

Nodes get frozen too. A frontend that thaws has overdue timers and unread answers, and if the timers
go first it refuses queries that it could have answered. A server that thaws has a socket full of
jobs, some with their cancellations right behind them. Both must first read everything that waits.

A tokio task for each link cannot promise that, because it acts on readiness gathered before the
freeze, in an order that is the scheduler's. We did not build that version. All of a node's links and
its timer sit behind one epoll descriptor (`wire::Links`), and the node asks it again before any
decision if it last did so over 0.5 ms ago. The server sleeps on it directly. The frontend nests it
in tokio, which costs a second `epoll_wait` for each wake-up and one line of `unsafe`.

## The timer

How late a sleep of 3 to 4 ms ends, in three runs of 1,000 (same program and machine as entry 06):

| | median | p99 |
|---|--:|--:|
| tokio's timer | 1, 1, 1 ms | 2, 5, 2 ms |
| **timerfd** | **42, 84, 62 us** | **113, 174, 376 us** |

Tokio's would turn a 3 ms model into a 4 ms one, and use up much of the frontend's 2.5 ms margin.

## Where the model runs, and when to re-arm

`tailcut bench` on 8 s of `workloads/slice.toml` under `auto`, seeds 11, 12 and 13, with 0 violations
in every run. Other work kept the machine's load average at 40 to 75 on 32 cores. CPU is in us for
each query offered, and the server's includes 1.25 inferences.

| | server CPU | frontend CPU | server memory |
|---|--:|--:|--:|
| Model on the loop; timer left alone when its time moves later | 271, 237, 249 | 174, 150, 160 | 40 MB |
| The same, with the model on worker threads | 380, 362, 334 | 161, 150, 140 | 50 MB |
| **Model on the loop; timer re-armed whenever its time changes** | 244, 249, 243 | 154, 156, 151 | 40 MB |

Workers add about 100 us a query, which is more than the demo model takes when warm (57 us). But a
slow model on the loop would silence the server's pulses, and use one core. So both stay: a model
that runs in under 500 us at load stays on the loop (`--inline-below-us`). That threshold is a
judgement, not a measured optimum.

**A wrong guess:** we expected a lazy timer to pay, taking an early wake-up now and then to save a
system call on most messages. The difference in CPU is within the noise, and it woke the frontends
more (1.88 against 1.77 times a query, one run each; servers 2.31 against 2.30). The plain timer
won. The lazy one is `Timer::fire_by` in commit `b34ad4d`.

## What is still expensive

These figures are far above the targets of 40 us and 25 us. In a profile of the same workload, 53% of
the frontend's time is in the kernel, and about half of that is in two symbols that stand for
sleeping and waking. In the server 52% is ONNX Runtime and 29% the kernel, which leaves about 120 us
outside the model. No function of ours reaches 2%.

At 600 queries a second a frontend sleeps between any two events, and on this virtual machine one
sleep costs about 25 us (entry 06). So the lever is fewer wake-ups, not faster parsing, and every
pulse will be one more. Entry 42 measures the cost at saturation, where wake-ups are shared.
