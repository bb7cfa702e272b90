# What a waking frontend does first

**Problem.** [The full audit](195-the-full-audit-of-0.3.md) failed because a frontend that wakes from a freeze took up to 33 ms to refuse what had expired, where a request with a `timeout` of 5 ms is allowed 10.
There seemed to be only 55 such requests at a waking, so we guessed that something else took the thread first. **That was mostly wrong, and nothing was changed. The failure stands.**

## The backlog is larger than it looked
We had counted only responses with the kernel's timestamps. One that closes its connection has none, and a draining frontend closes every HTTP connection.
Counted again in the audit's record, for freezes of two seconds or more:

| Freeze | Wakings | Requests owed | Last timed refusal | Of the 24 too late |
|---|--:|--:|--:|--:|
| 2.1 to 2.2 s | 7 | 57 to 76 | 8 to 16 ms | 3 |
| 3.5 s, in a drain | 7 | 198 to 268 | 15 to 33 ms | 11 |
| 14 s | 1 | 180 | 33 ms | 8 |

The other two followed a freeze of 1.1 s. In a drain the audit's clients go on sending at their full rate for the freeze's first half second.

## Where the time goes
We froze the frontends of a small fleet from the audit's parts (two frontends, one with TLS, a proxy, 12 servers, 7,000 queries a second, seed 1), and sampled the first thread with `perf`.
The machine was busy, so these are CPU times, from the waking to the last timed refusal. Sampling with stacks adds to them.

| | Wakings | Requests owed | CPU | Of it, dispatching |
|---|--:|--:|--:|--:|
| A freeze of 3 s | 6 | 45 to 68 | 7 to 12 ms | 32% |
| A freeze in a drain | 4 | 171 to 197 | 18 to 26 ms | 12% |

Dispatching is mostly reading what the servers said of the queries in flight. The rest has no peak: it is about a tenth of a millisecond for each request, to accept it, read its body, find its `timeout` there and write the refusal.
Writes to sockets are a sixth of the whole, and page faults 7% in a drain. Neither rebuilding the ring nor metrics showed.

## What was tried
One build had a switch for each, which changed from one freeze of 3 s to the next. None was tried in a drain, and none was committed.

| CPU until the last refusal | Wakings | Median | Worst |
|---|--:|--:|--:|
| As it is | 8 | 8.2 ms | 12.0 ms |
| Requests that have waited take no turn at the gate | 8 | 9.4 ms | 16.6 ms |
| 128 connections are accepted at once, not 8 | 8 | 9.3 ms | 23.9 ms |
| Both | 8 | 11.0 ms | 15.4 ms |
| Both, and dispatching gives way to the edge after a long pause | 8 | 6.8 ms | 8.9 ms |
| A second run, as it is | 16 | 10.2 ms | 15.5 ms |
| ... and with only dispatching giving way | 16 | 8.7 ms | 20.8 ms |

Giving way saves about 1.5 ms at the median, which is little beside the spread. It would be one more special rule, and would not bring 200 refusals within 10 ms.
No other order is likely to, since a short `timeout` is known only once its request has been read. That would take refusals at a third of their cost, or several threads to make them.
