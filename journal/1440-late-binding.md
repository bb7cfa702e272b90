# 1440. Late binding on CPUs

*Reserving a lane for each job was replaced by [3750](3750-one-scheduler.md).*

## The problem
A trace of the real job on a quiet Zen 3 showed where [1380](1380-real-cores.md)'s misses came from. A query was bound to a server's queue as it arrived.
If that server's job ran long, the query was turned away after 30 to 40 ms. Its smaller job then tried up to ten servers in turn, and each said no.
At `albums`, 922 jobs were turned away for 4,151 queries, and a row crossed the network 1.36 times. Other queries were refused on arrival, by an estimate of queues that was wrong.

## The options
| | Why not |
|---|---|
| Queue at the frontend, and send when a report shows a free lane | Every frontend with a queue sees the same report, so all but one of their rows are wasted. |
| A reservation for each query at a few servers, as in Sparrow | With one lane a server, a few are far from the first of twenty. Asking all twenty costs forty messages a query. |
| Standing reservations that carry a deadline | They go stale within a job's time, and the stalest then wins every lane. |
| **One standing reservation for each frontend and server, which carries a slack** | Chosen. It is sent again only when the slack is out by a quarter of a job, and is never withdrawn: an unwanted grant is released. |

The first three were reasoned about, and not built. A free lane needs no reservation. Two frontends then collide on 3 to 4% of queries, and the loser's row crosses twice.

## What to run
The job is chosen when the lane is known. Two prices decide, one for a smaller job and one for a backup, and each rises as its allowance is used.
These are simulations of the five points, in missed %. A job takes 1.05 T, the smaller one 0.68 of that, and decoding takes no time.

| | `tight` | `tight-busy` | `peak` | `albums` |
|---|--:|--:|--:|--:|
| Before, with 14 to 15% more jobs at the first two | 0.001 | 0.015 | 0.60 | 0.137 |
| Late binding, where backups wait for a lane too | 0.004 | **0.282** | 0.83 | 0.186 |
| Backups take only a free lane, with 4 to 6% more jobs | 0.002 | 0.016 | 0.83 | 0.051 |
| The price of rebuilding rises sooner | 0.001 | 0.018 | 0.84 | 0.056 |
| And favours the sizes that free more of a lane | 0.003 | 0.019 | 0.48 | 0.037 |

- **Our first version was worse than none.** In a burst every job starts late, so each earned a backup, and the backups made the burst last.
  Letting a backup wait if its job had one chance in five of being late gained nothing over never waiting.
- **The cap on rebuilds is what binds at `peak`.** Without it, 0.008% were missed and 7.7% rebuilt. A frozen server of four lanes spends five seconds' allowance in a tenth of a second.
  Smaller jobs that make up for a silent server are now allowed besides, which took `peak` from 0.58 to 0.31 and changed the others little.
- Giving up at one chance in four of being late, in place of even odds, took `peak` from 0.84 to 0.67. One in eight was no better.
- **Early grants matter on a slow network.** With a round trip of 3 ms they took `peak` from 3.5 to 0.87, and `albums` from 0.42 to 0.22. At 0.7 ms they gain nothing, and they are off under 4% of a job.
- A tolerance of a tenth of a job for stale reservations made no clear difference. Heartbeats at 0.4 of a job raised `tight` from 0.002 to 0.015.

**The job's own time outweighs all of this.** With 6 ms of decoding, `peak` missed 0.03% when a job took 1.00 T, and 0.31% at 1.05 T.

## On real processes
One run of 15 s at each point, on a quiet Zen 3, with a quicker seal as well. Our jobs took 34 to 36 ms at the median whatever T came out as.

| | `tight` | `usual` | `peak` | `tight-busy` | `albums` |
|---|--:|--:|--:|--:|--:|
| T, ms | 33.9 | 37.0 | 31.9 | 26.2 | 28.5 |
| Missed % | 0.000 | 0.000 | 8.0 | 26.5 | 6.6 |
| Rows a query | 1.11 | 1.06 | 0.96 | | |

Where T came out low, the fleet was overloaded. The bare runtime in 20 processes took 25 to 29 ms on such a host, with or without pauses between its runs.
Workers that spin for their next job, and servers that are pinned to a core, each seemed to save 1 to 4 ms. The host was too noisy to show it.

## Across machines
On 120 servers and 12 frontends, with a round trip of over 2 ms, three rows in five were turned away. All frontends saw the same lanes come free, and ranked them alike.
The simulator showed it too. These are rows a query, with missed % in brackets:

| | 4.5 ms round trip, 4,200 a second | 3 ms, 5,300 a second |
|---|--:|--:|
| At first | 1.90 (0.47) | 1.53 (0.15) |
| Preferring servers that others seldom use | 1.89 (0.43) | 1.53 (0.19) |
| That, and fewer reservations on a slower network | 1.23 (0.04) | 1.77 (0.19) |
| That, and asking first after a collision or a wait | 1.45 (0.13) | 1.40 (0.05) |
| **Fewer reservations, and asking first wherever a race is likely** | 1.06 (0.07) | 1.03 (0.05) |

Preferring servers did help at a lighter load, from 1.42 to 1.10, but added nothing to asking first, and was dropped. So was sparing queries that have little slack: they raced again.
Asking first costs a round trip. With only two frontends and a round trip of 3 ms, it took `tight-busy` from 0.18% to 0.28%. On one machine it is seldom needed, and the five points did not change.

## Background work and slow models
Both use the same queue. A job that yields always asks for a lane, is invisible to live routing, and is stopped for a query. The youngest is stopped, so little is lost.
On five lanes of a busy Zen 5, with live photos at half of what the servers can do, in runs of 10 s:

| Beside the live photos | Live missed | Work done, of the most |
|---|--:|--:|
| Nothing | 0 of 1,084 | 49% |
| An endless backfill with `priority=background` | 0 of 1,082 | 89% |
| The same with no priority, and a minute's deadline | 0 of 1,131 | 99% |

Patient requests of the same model do not yield: the earliest deadline going first was enough, and it wastes nothing.
A slower model's do, since one of its jobs outlasts the other's slack. With ResNet-50 in floats taking 30 uploads a second on those lanes, Lite2 missed none of 823.
We did not run that without yielding. Keeping some servers for the quick model was not built, as it wastes them while that model is idle.
