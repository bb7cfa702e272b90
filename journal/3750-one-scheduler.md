# 3750. One scheduler, with no reservations

## The problem
After [3420](3420-sending-ahead.md) a job had three ways to a server: a reserved lane, a short queue, and the long queues of accelerators. Only the last had coding groups.
Frontends that reserved lost to those that did not, and a query took 10 to 66 messages.

Sending ahead had never been timed on real processes. We did so first, on a quiet Zen 3 with sixteen lanes, six frontends and real JPEGs, at 0.8 of the full rate.

| Three runs of 8 s, 2 ms apart | Missed % | Rebuilt % |
|---|--:|--:|
| Reservations | 0.22, 0.44, over 1 | 3.6, 4.1 |
| Sending ahead | 0.40, 0.66, 0.96 | 4.3, 4.3, 7.9 |

A mistake in our script lost every figure of a run that missed over 1%, as all did at 4 ms. The simulator had promised 0.07% and 1.2%.
It gave the real figures once we raised its load to 0.83 and its round trip by 1 ms: jobs run slower beside the emulated network than in the run that sets the full rate. That point is *far* below.

## The design
1. **Every job is sent ahead** to the server where it can start soonest. It waits in its frontend's backlog only while every queue is longer than its *depth* (`tasks/backlog.rs`).
2. **One function chooses the job** from the time that will be left at its start (`tasks/placing.rs`). `most_faithful` is gone.
3. **One planner chooses backups and groups** on any hardware. The backups that were planned for each job are gone.
4. **A server keeps lanes from work that yields,** as it starts jobs and no longer as it grants them (`server/yielding.rs`). Its reports say when such work could start.
5. **A server reports a change only when a frontend's picture has become wrong,** by 1 ms for each frontend (`server/reports.rs`). It remembers what it last told each.

Nothing is kept for release 0.5. Its frontends stop reserving once one of their servers takes no reservations.

We did not build credits. With a frontend for each lane, a credit is a fraction of a lane, and one that is given ahead of need is a reservation again.

## Each choice by itself
These are simulations of seeds 1 to 3, which we tuned on, in missed % with rebuilt % in brackets. Each row changes one thing in the draft of the day, so compare only within a row.
*Twelve* is eight servers of six lanes that lose 12% of their CPU. *Calm* is five servers of one lane on loopback. [The patch](3750-candidates.patch) has an early draft of the core with most of these switches, and applies to `d58aec01`.

| Change | Point | Without | With |
|---|---|--:|--:|
| Chance in the ranking of free lanes too | 96 servers of one lane, 6 ms | 5.7 (5.2) | 0.34 (4.6) |
| A job leaves a queue while a smaller one can be in time | Far | 0.44 (3.4) | 0.12 (3.8) |
| A floor under the price of a smaller job | Far | 0.12 (3.8) | 0.13 (3.0) |
| Twice the heartbeats on cores, with less grace | Far | 0.19 (2.9) | 0.06 (3.2) |
| Odds from the planned start, with unplanned waits counted | Far | 0.22 (2.6) | 0.06 (3.0) |
| A smaller job expects the next lane, and not a whole gap | Calm | 0.31 (1.3) | 0.12 (1.7) |
| A depth of 0.6 of the slack, in place of all of it | Calm | 0.12 (1.7) | 0.07 (2.1) |
| The planner's backups, in place of each job's | Far; `peak` | 0.08; 0.002 | 0.07; 0 |
| Parity never queues past its slack, and less patience | Misses while a zone is dark | 75 | 16 |
| Shedding at two thirds of the slack | Exact share in a fivefold flood, 16 frontends | 0.90 | 0.92 |
| Refusing on a prediction, without waiting | The same, with six | 0.88 | 0.93 |

The planner's backups raise the work at *far* from 1.05 to 1.10. They take only free lanes.

## What failed
- **We expected short queues to be best.** A backlog orders only its own frontend's queries, so an old query there loses to a fresh one elsewhere. With a depth of a fifth of the slack, five lanes beside patient work missed 1.3%, and with all of it 0.2%. Short queues pay only on servers of one or two lanes, and in a flood, where tenants need the backlog.
- **Depth that grows with a query's age** gained nothing clear, and nor did chance in the depth of a live query.
- **A smaller job with the network's whole spread,** and **more grace for a server that is often a little late,** were both within the noise.
- **Chance that went by each server's own sharing was a trap.** A server that a frontend had to itself got no noise, so it won every tie and stayed its own. Jobs doubled up on four servers of sixteen, and a crowded fleet never recovered from overload. A random schedule found that.
- **A new frontend starved twice.** Under jitter, the tighter grace made every job look stalled, so none was timed, and 86% were missed for good. In a flood, its backlog sent each job at its last moment. A version that is not timed now has the usual grace, and its hasty queries wait in no backlog.
- **Sending background work ahead hid running jobs.** A queued job passed for the one that a query would stop, so old jobs were stopped. A job that started on a timer was reported to nobody.
- **A patient query with a patient query's patience** stayed in a queue after a collision, and so lengthened it for a small tenant.
- Giving up at even odds made one marginal test pass, and the mean no better. It stays at one in four.

## Results
RESULTS
