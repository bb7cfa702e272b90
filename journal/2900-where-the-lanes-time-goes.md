# 2900. Where the lanes' time goes on a slow network

## The problem
On twelve machines, release 0.5 refused photos for want of room while a third of its lanes were idle. The guess was that a lane is kept
for a round trip before its job starts, but nobody had traced it. This entry accounts for the idle time and the misses, before the scheduler is changed.

## Method
[The patch](2900-trace.patch), on `68a94b86`, has each server log its lanes' states and each frontend log its queries' steps, on the machine's one clock.
[The script](2900-account.py) plays EfficientNet-Lite2 in int8 on four servers of four lanes, frozen 1% of the time, with six frontends, real JPEGs and a deadline of 60 ms.
The *full rate* is what that fleet answers with no reservations, no stalls and a long deadline: 726, 732 and 751 a second.
There were three runs of 10 s on a quiet Zen 3, where a job takes 22 ms. Each cell has their range.

| Round trip asked for | none | none | 4 ms | 4 ms |
|---|--:|--:|--:|--:|
| Load, over the full rate | 0.8 | 1.5 | 0.8 | 1.5 |
| Missed % | 0.02-0.20 | 38-44 | **10-15** | 46-47 |
| Rebuilt % | 1.5-3.1 | 2.3-2.5 | 4.7-4.9 | 2.9-3.0 |
| Exact answers, over the full rate | 0.78-0.79 | 0.80-0.88 | 0.65-0.68 | 0.74-0.75 |
| **Lanes' time, %** | | | | |
| A query's first job | 82-85 | 94-95 | 74-78 | 89 |
| A redundant or stopped job | 2 | 2 | 3-5 | 2 |
| Idle, and kept for a grant | 4 | 3 | **17-18** | 9 |
| Free, while a query waited somewhere | 0 | 0 | 2-3 | 0 |
| Free, and not wanted | 8-11 | 0 | 0 | 0 |
| Grants given back unused, for each query | 1.2-1.4 | 0.04-0.06 | 0.46-0.53 | 0.08-0.09 |
| **An untroubled query's mean ms,** of 54 | | | | |
| Waiting at its frontend | 3.3-4.8 | 14-16 | 10-10.5 | 12-13 |
| On the network, there and back | 0.7-0.8 | 0.9-1.0 | 7.5-7.7 | 7.8-8.0 |
| Queued at its server | 0.1 | 0.5 | 0.5 | 0.9 |
| Running | 22-23 | 22-23 | 21.5-23 | 21-22 |
| **Misses in 8 s** | | | | |
| Refused before any job was sent | 0 | 3,223-3,772 | 317-490 | 3,361-3,654 |
| Every job was turned away | 0 | 4-11 | 24-30 | 90-121 |
| A job was still under way | 1-6 | 50-86 | 92-145 | 384-420 |

## What it shows
- **The guess was right.** At 4 ms a sixth of all lanes' time is idle under a grant. With 80% of load and 4% of redundant work, the fleet is then full, and two misses in three are refusals of a query that was never sent.
- **Grants in vain cost more than the wait for a row.** In a flood nearly every grant is used, and the loss falls to 9%. At 0.8, a third of the grants come back unused, each after a whole round trip.
  A frontend reserves at several servers for one query, and can use only the first.
- **Servers' queues are empty throughout.** So nothing hides the round trip, though a query has 32 ms to spare.
- **A query spends its slack before it leaves,** 10 ms at its frontend and 7.5 on the network. That leaves no time for a second job, so a stall becomes a miss.
- **In a flood, about 8% of the jobs that are sent come too late at 4 ms,** against 1% to 2% on loopback. That waste is about as large as the idle time.
- **`bench`'s relay gave 7.5 ms when asked for 4,** with a row of 203 kB on board. Figures that were taken through it describe a slower network than they name.

## What is not known
On loopback, a flood keeps 95% of the lanes' time on first jobs, and yet gives only 0.80 to 0.88 of the full rate. Jobs were up to 7% slower than in the run that set the full rate,
and frozen servers count as running. The rest was not traced. No run was on real machines.
