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
### Real processes
The fleet is the one above, on a quiet box, with photos sent as files and decoded in lanes. Each cell has three runs of 8 s, on seeds 1 to 3.

| Commit `f94c6119` | Missed % | Rebuilt % | Exact, of the full rate |
|---|--:|--:|--:|
| 0.8 of the full rate, 2 ms | 0.06, 0.08, 0 | 2.4, 1.6, 0.3 | |
| The same, 4 ms | 0.08, 0.06, 0 | 1.6, 2.6, 0.5 | |
| 1.5 times the full rate, 4 ms | 31, 26, 27 | 2.9, 3.5, 2.9 | 0.99, 1.05, 1.05 |
| Five servers of one lane, of which two lose 40% of their core | 0.60, 0.09, 0.50 | 3.0, 1.9, 3.1 | |
| 0.8, 4 ms, and 1% of packets lost | **80, 78, 78** | 0.3, 0.2, 0.4 | |

**The full rate comes from one run, and decides much.** It was 771 a second here, which a flood exceeded. Earlier, another box gave 904, and its jobs then took a fifth longer under test. That series set a draft against 3420 alone, in turns:

| 4 ms | Sending ahead | The draft |
|---|--:|--:|
| Missed % at 0.8 | 0.34, 1.3, 0.65 | 0.10, 1.2, 0.03 |
| Rebuilt % | 3.5, 6.8, 5.5 | 3.7, 5.9, 2.2 |
| Exact share in a flood | 0.83, 0.76, 0.86 | 0.81, 0.80, 0.79 |

So the goal of 0.1% missed holds in the last series, and that of 1% rebuilt does not. The five points of the race were not timed on real processes: their runs outlasted the time that we had allowed.

With loss, nearly all misses were refusals for the `network`. By the usual formula, Reno carries about 28 Mbit/s on such a connection, so one photo takes over 30 ms. We did not try another congestion control.

### Simulations
These are seeds 4 to 6, in missed % with rebuilt % in brackets. The first run of them showed 3.8% on the wide fleet, where a leaning to free lanes outweighed chance. We mended that, and tuned on seeds 4 and 5 to do so.

| | 3420 | Now | Messages a query |
|---|--:|--:|--:|
| Far | 0.21 (2.9) | 0.09 (2.7) | 14, now 8 |
| Twelve, with jitter | 0.34 (0.6) | 0.22 (1.4) | 18, now 3.5 |
| Twelve, with stolen CPU | 0.46 (2.3) | **0.57** (2.5) | 16, now 3.5 |
| Wide, 6 ms: one lane; eight | 0.15; 0.010 | 0.14; 0.004 | 18; 42, now 15; 6 |
| `tight`; `tight-busy`; `usual` | 0; 0.008; 0 | 0; 0.009; 0.001 | 12; 10; 15, now 12; 8; 11 |
| `peak` | 0.021 (2.3) | 0.012 (1.3) | 10, now 6 |
| `albums` | 0.006 | **0.022** | 15, now 10 |
| Calm | 0.05 (2.1) | **0.08** (2.0) | 11, now 7 |
| Two of five slowed, and stalls | 1.9 (10) | **2.6** (4.1) | 13, now 7 |
| `slice`; `busy`; `storm`; `noisy` | 0; 0.003; 0.023; 0.065 | 0.001; 0; 0.016; 0.058 | the same |
| `batches` | 0.004 | 0.008 | the same |

The grid's 48 `net` points at 0.8 all miss under 0.1% on seed 4. Six rebuild over 1%, all with a frontend for each lane and a model of 22 or 31 ms.
Just before the last mend, `auto` missed less than `plain` at all 48, and more than `resend` at two, by one query each. Floods of 1.5 and 5 times kept lanes at work for about all of their time.

## Gray servers
A gray server's times were mixed with the others', so every query seemed to have half its slack. They are now left out, and a job there is planned with that server's own lag.
With two of five slowed, that took misses from 2.4% to 1.8%. More grace for such a server's heartbeats then took rebuilds from 4.7% to 3.4%, and missed as many. Shifting its times by its lag, which we tried first, left their spread in.

Stalls were exempt from the limit on rebuilds, with no end. Now no smaller job is sent once 5% of half a minute's answers have been rebuilt for any reason. **That turns rebuilds into misses:** the slowed point went from about 1.3% (9%) to 3.2% (4.6%) before the two changes above. A group's reconstruction is still served. Only a unit test and the simulator have tried the ceiling, and no server under a quota has.

## Beside release 0.5
Two real servers of one lane had one frontend of each release, and each frontend offered a little more than both servers could do. These are single runs of 8 s on a busy machine. Neither broke a promise.

| Servers | Exact answers at the old frontend | At the new |
|---|--:|--:|
| New | 542 | 198 |
| 0.5 | 84 | 616 |

An old server grants a lane only when its queue is empty, so a larger flood would leave the old frontend less still. Upgrade servers first.

## What is left
- Rebuilds at 0.8 of the full rate with a slow model. Most are smaller jobs in bursts, half of them after a server handed the query's own job back. A server that chose the smaller job itself would save that round trip.
- Far servers of one lane get 1.6 jobs for each query, against 1.1 to 1.2 with reservations.
- `Tasks::depth` has nine cases, and `Task` still keeps `must_retry` and `retry_at` beside `WaitingFor`.

