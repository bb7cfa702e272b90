# One input, two servers

*Replaced by [140](140-strikes.md).*

**Problem.** Re-sending spreads whatever harms a server. On release 0.1, with real processes:

| | Release 0.1 | Now |
|---|---|---|
| An input that crashes its backend, sent 4 times; 6 servers | 6 dead | 2 |
| One that hangs the model, sent 30 times; 10 servers | 10 hung for good | 2, for a few seconds |
| The same through 5 frontends in turn, each retry at once | | 4 and 6 in two runs, likewise |
| One that gives NaN, 119 times among 2,881 others; 32 ms model, `auto` | 119 reconstructed | 119 `model_failed` |
| The same under `plain` | 119 `unavailable` | 119 `model_failed` |

The models are in `harness/odd_models.py`.

## The rule

Counting crashes is not enough. A hang shows only after the client has retried, and a burst of one input
is on ten servers before any dies. So we count where an input *is*: until it has been answered, two servers,
running or lost. That one rule covers retries, copies, parity, bursts, hangs and NaN.

- **Silent servers did not count** [at first](#silence-counts-after-all), so that a query could outlast two freezes. That is safe only if a hang
  never silences a server, so a model whose graph has loops or open sizes no longer runs on the serving loop.
- **Each query costs a look at 1 kB of it.** The whole is hashed only if that sample is like another's.
- **Probes of slow servers** used to be copies of a fresh query, which spent its second server. They now
  reuse an input that has just been answered.
- **Frontends share suspects through the store.** Gossip through the servers would have needed no store,
  but we reckoned thousands of messages for each suspect, just when a rack has died. We did not build it.

## What it costs

Queries missed in the simulator at `b4c2ad6`, with seeds 821 to 828, against the same build with
`add_query` and `add_parity` emptied. Images repeat as in `bench`, where the commonest is a tenth of the traffic.

| | With the rule | Sum | Without | Sum |
|---|---|--:|---|--:|
| `storm`, 288,000 queries | 23, 15, 20, 14, 25, 22, 37, 37 | 193 | 39, 32, 22, 24, 28, 20, 17, 44 | 226 |
| `rack-loss`, 576,000 | 2, 1, 7, 14, 0, 6, 10, 2 | 42 | 2, 5, 6, 5, 2, 12, 10, 4 | 46 |
| `storm`, 5 s from 0.3 s after a cold start | 6, 5, 4, 8, 1, 11, 11, 6 | 52 | 7, 0, 1, 3, 2, 7, 8, 11 | 39 |
| `rack-loss`, likewise | 0, 2, 3, 0, 0, 1, 1, 0 | 7 | 0, 0, 2, 0, 0, 0, 2, 0 | 4 |

So nothing once warm, and perhaps a few queries in 100,000 while every popular image is new. It is not
free in CPU: a simulated query took 1.0 and 1.6 us longer in two pairs of runs. Real frontends on a
crowded machine used 183 to 216 us a query with it, and 190 to 215 without.

## What failed

- **Handing the first output to a burst's other queries** (`11e92eb`). It made bursts free, but it is a
  cache, which would flatter every benchmark that repeats images. Repeats now go to the servers that have
  the input already, or wait.
- **Calling an input poison after any two deaths.** The audit kills two racks at once, and innocent
  queries that had a job in each were told never to retry. Nothing in one such event tells the two cases
  apart. So dead processes only hold an input back, and it proves itself on one of the same two when that returns.
- **Believing one NaN.** The audit's backend gave a bad output one time in five. A quick backend is now
  asked again. With Kestrel's 32 ms in 60 there is no time for that, nor for a second server, and we chose a
  rare wrong "do not retry" over reconstructing a NaN.
- **Excusing every silent server.** A model that spins makes heartbeats late, and jitter raises false
  alarms, and each let an input reach a third server. Silence then excused only a server that was never
  heard from after the job was overdue, and only for an input that had lost none. That failed too: see below.
- A refused member of an open group passed for answered once the group filled, and so was let through again.
- SHA-256 for the whole input was needed while outputs were shared. For a popular photo it would have
  been a tenth of a millisecond on the query thread, every time.

## Silence counts after all

On a busy machine the audit's crashing input cost three or four backends in 5 of 71 trials. Where we looked, the frontend had
noticed a stall meanwhile. One late heartbeat was enough: the first server stopped counting, so a parity query went to a second
and a copy to a third, and then all three ran it. Three losses within 0.1 s pass for an outage, which would explain the fourth.
A test for its sibling was worse. A process that falls silent and dies before its job is overdue was never counted, and took all 10 servers.

Now every server that has an input counts, and so does every one that dies with it. Queries missed in the simulator with the
first of those changes, from seed 8111 on:

| | A silent server does not count | It counts until both are silent | **It counts** |
|---|---|---|---|
| `storm`, 288,000 queries | 23, 25, 23, 36 | 22, 22, 27, 23 | 27, 27, 30, 50 |
| `rack-loss`, 577,000 | 4, 7, 0 | 4, 8, 4 | 4, 8, 4 |
| `slice`, 288,000 | 0, 0, 3 | 1, 0, 0 | 1, 0, 0 |
| `lean`, 288,000 | 0, 1, 3 | 3, 1, 2 | 3, 1, 2 |

We had feared far more. It costs `storm` about a quarter more misses, 0.012% against 0.009%, where its limit is 0.05%. The
middle way is free, but two late heartbeats would break the promise just as one did.
