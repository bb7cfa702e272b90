# 4560. A canary on full servers

## The problem
A rollout with a rolling restart, at 80% busy, should miss 0.1% in its worst five seconds. It missed 12%, and a sound canary was rolled back ([4000](4000-where-a-busy-fleets-misses-come-from.md#results-on-real-processes)).

## Reproducing it
The simulator moves each frontend to a new version at once, and showed only a second at 1%. [A patch](4560-candidates.patch) for `fad46530` gives it a canary of 10% for ten seconds, restarts that drain, a line for each query, and a switch for each design below.
[The script](4560-rollouts.py) plays six servers of two lanes in three zones, with a model of 16 ms and a round trip of 2 ms. Every ten seconds a server leaves for three, and a frontend for one. It applies the judge's comparison to the trace, and has no pauses and no loading. Figures are means of twelve seeds, and we tuned on them.

| Before, at 81% busy | Missed % | In the worst five seconds |
|---|--:|--:|
| Nothing happens | 0.035 | 0.12 |
| The rollout alone | 0.038 | 0.12 |
| Frontends restart | 0.036 | 0.13 |
| Servers restart | 0.35 | 1.6 |
| All three | 0.42 | 1.7 |
| All three at 91% busy | 2.8 | 7.0 |

So **the misses are the restarts'** ([4561](4561-smaller-jobs-for-a-restart.md)), and the control alone is over the goal. But **the rollback is the new version's.** At 91% busy the canary missed 9.0% beside the old version's 4.8%, and went in five runs of twelve.

## Why the canary missed more
Until a frontend had timed sixteen jobs of a version, it planned by a guess. Such a query had no smaller job, and stayed in the first queue that it joined. On full servers it missed 21%, and a job that is missed is not timed either. One frontend's canary was still guessed at after two seconds.
The version's first run on a server was not needed to explain it.

These runs last 30 s at 87% busy, with a restart every five. Figures are missed %.

| | Canary | Old version | All |
|---|--:|--:|--:|
| Before | 18.4 | 4.2 | 3.05 |
| A guessed job leaves a long queue like any other | 17.3 | 4.3 | 2.95 |
| The guess spreads jobs over servers | 18.6 | 4.3 | 3.15 |
| No seats until the plan has its odds | 15.7 | 4.0 | 3.03 |
| A new version begins with an allowance of smaller jobs | 15.4 | 4.4 | 3.12 |
| The canary's requests come singly, and not in runs of four | 13.5 | 4.4 | 3.05 |
| It inherits the old version's times | 7.9 | 5.3 | 2.96 |
| Four answers time it | 6.9 | 5.1 | 2.83 |
| One answer does | 5.7 | 5.1 | 2.79 |

We expected the second and third rows to mend it, since the trace showed each run of four behind one queue. Inheriting does nothing for a frontend that restarts, and would plan a slow canary as a quick one.

## The rule
**Two answers time a version.** The median of two is the lower, so one cold run is ignored, and two are outweighed by the next two. The expected shape supplies the tail.

| By itself | Canary | Old version | Rolled back, of 12 |
|---|--:|--:|--:|
| 81% busy: before; after | 2.4; 1.25 | 0.44; 0.40 | 1; 0 |
| 91% busy: before; after | 9.0; 4.8 | 4.8; 5.0 | 5; 0 |

The judge is unchanged, and the best time that a model has shown still waits for sixteen answers.

That table has the rule for every query. Two tests then narrowed it to **queries with under 250 ms to spare, on servers that are over 70% busy.** With [4561](4561-smaller-jobs-for-a-restart.md), the final code's canary misses 0.68% beside 0.14% at 81% busy, and 3.7% beside 3.6% at 91%. None of those 24 was rolled back.
- **`quarantine.rs`.** Under `coded`, with a deadline of 10 s, an input that hung backends reached five of them in a new frontend's first 1.2 s, and four are allowed. It looks as if a parity query that hangs is no longer counted once its member's own job has been reported. We did not confirm that, or look for it in a warm fleet.
- **`neighbours.rs`.** Once a quick model was timed early on idle servers, background jobs of two seconds missed in 20 seeds of 30, and in the test's own. We first blamed the slow model's timing, which was wrong. **The code before misses some in 15 of those seeds,** and up to 30% of the jobs. That is not mended, and we did not find its cause.

## A flood starved one frontend
With the first form of the rule, `tenants.rs` missed one query of a small tenant, which is over its limit. The code before did so in two seeds of 24, and this in three. Each frontend joined queues of a fifth of its own reckoning of the slack, so the one with the larger figure took nine lanes in ten. At the other, the flood then looked no larger than the small tenant.
That depth now varies from 15% to 25% of the slack. None of 24 seeds missed, and the gap between the frontends' misses fell from 2.0 points to 0.6. The test's first case is not mended: a small tenant with 60 ms is over 0.1% in nine seeds of 24, and was in ten.

## On real processes
We had six cores of a busy machine. With the code before, a delay of 15.5 ms in the goal's fleet missed 2.1%, and 5.3% in five seconds, nearly all in the restarts.
Lite2 on four one-core servers, 87% busy with the loads, had a rollout and no restarts. It missed 0.47%, and 2.7% in five seconds. Of its 35 misses, 25 came in the four seconds after the order, as the nodes began to load, and 14 in all were late at a frontend's socket. Frontends, proxies and the emulated network shared two cores there. We did not trace that burst. The loads took 11 to 13 s, and the untimed canary missed none of 52.

## Zones
With no fault, that fleet's bytes crossed zones 8.6% of the time, for a goal of 1%. These are 75% busy with a model of 18 ms, and means of three seeds. The fitted runs have 2% stolen ([4001](4001-the-simulator-beside-real-runs.md)). The ideal is [one queue](4000-ideal-queue.py) that sends a job away if it would wait over 16 ms, or over 8.

| Lanes in a zone | Ideal: leave % | Simulated: cross % | Fitted: cross % | Simulated: missed % | Fitted: missed % |
|--:|--:|--:|--:|--:|--:|
| 4 | 3.1, 8.8 | 3.2 | 6.5 | 0.032 | 0.14 |
| 16 | 0.008, 0.32 | 0.23 | 0.29 | 0.005 | 0.042 |
| 64 | 0, 0 | 0.016 | 0.091 | 0.002 | 0.007 |

So queueing explains the crossing, and a zone of sixteen lanes meets the goal in simulation. It does not explain the real 0.58% of misses. An ideal queue misses under 0.01%, and half of the real ones were jobs that ran long.

## The other goals on a real model
None of these was played again. Each is a single run, and no control met 0.1%.

| | Goal | Last figure | Cause | Designs tried |
|---|--:|--:|---|---|
| 1% loss | 0.1% | 0.22% to 1.1% | A repeat that is lost waits for TCP's timer | [4052](4052-packet-loss.md) |
| CPU quotas | 0.1% | 0.56%, beside 0.48% with none | The control's misses. The servers' quota did not bind ([3833](3833-faults-on-a-real-model.md)) | None. One is named in 4000 |
| A frontend loses 40% | 0.1% | 2.1%, beside 0.96% | Want of room, and late sockets (3833) | [4050](4050-leaving-a-starved-frontend.md), which came later and missed 0.02% to 0.15% on other fleets |
| A third of the servers vanish | 0.1% | 0.33% | Eight lanes that are 83% busy (4000) | 4000's four changes, and [4561](4561-smaller-jobs-for-a-restart.md), which gains nothing here |
| A zone goes dark | 0.05% | 0.58% | The same | The same |
| Three times the load | 95% used | 71% | Jobs ran slower than for the full rate. Exact answers had 92% of the lanes' time (4000) | [3830](3830-whom-to-refuse.md), and 4000's third and fourth changes |
