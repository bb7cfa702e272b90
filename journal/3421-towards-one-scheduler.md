# 3421. Towards one scheduler

## The problem
After [3420](3420-sending-ahead.md) a job has three ways to a server: a reserved lane, a short queue, and the long queues of accelerators and injected delays. Only the last has coding groups.

## A first trial
[The patch](3421-one-scheduler.patch), which applies after 3420's, sends an injected delay's jobs ahead too, with their planned groups, to any queue of up to half their slack. It is a trial: it deletes nothing, leaves batches alone, and no test was run on it.
These are the grid's `injected` points, in missed % with jobs for each query in brackets. They are the mean of seeds 2 and 3, in runs of 10 s.

| | `slice` | `busy` | `storm` | `noisy` |
|---|--:|--:|--:|--:|
| Servers' queues | 0 (1.28) | 0.003 (1.29) | 0.024 (1.37) | 0.085 (1.70) |
| Sent ahead, as on cores | 0.002 (1.32) | 0 (1.40) | 0.014 (1.42) | 0.137 (1.97) |
| The patch: with no added chance, and the planner's heartbeats | 0 (1.29) | 0.011 (1.33) | 0.029 (1.38) | 0.118 (1.68) |

So one scheduler looks possible, though it is not yet as good. A query that has waited in the backlog gets no seat in a group, which may be the cause.

## What is left, in order
1. **Measure 3420 on real processes,** on a quiet machine and then across machines. Six pairs of runs on four cores of an overloaded machine showed nothing: this missed 41%, 9.9%, 9.3%, 49%, 27% and 19%, and release 0.5 missed 13%, 7.0%, 18%, 37%, 29% and 18%. Ours was a development build. A row's own time on the link counts as round trip, and the simulator has none.
2. **Let frontends that reserve compete with those that do not.** A server grants a lane only when its queue is empty, so they starve in a flood. Try granting a place in the queue, in turn with the jobs that were sent ahead. That is also all that a frontend of 0.5 needs.
3. **Send fewer rows in vain.** Frontends with backlogs all see one opening, and all send. A server could show each opening to one frontend, which is a credit that keeps no lane idle. That should also serve one-lane servers, and then reservations would be only for work that yields.
4. **Give a seat to a query that leaves the backlog,** and take the patch on to batches. Then delete `most_faithful` and the second way through `place`.
5. **The twelve machines miss 0.33%, and `plain` 0.21%.** Most are put down to `slow_model`, and come in bursts. We suspect that jitter passes for congestion, which turns off the watch for stalls. That was not traced.
6. **Rebuild less.** Jobs of 22 and 31 ms have up to 2.2% rebuilt at 0.8 of the full rate. A smaller job is free until much of the allowance is used, so try a floor under its price.
7. **Plan with each server's own speed.** Two slowed servers of five still cost 1.0% in simulation, and more on real processes.
8. **Report less.** With no reports of changes, a query took 3.3 messages in place of 13 and missed as few, on servers of four lanes. One-lane servers missed five times as many.
9. **Fit the simulator** with a row's bytes and stolen CPU. The whole grid takes minutes on four cores, at about 0.1 ms a query.
