# 1380. Scheduling for real cores

## The problem
With EfficientNet-Lite2 and a deadline of about two inferences, `auto` missed 8.5 to 10% on half-busy servers, where `resend` missed 3.2%.
It ran 1.5 jobs a query, and each row crossed the network 2.2 to 2.4 times. The planner took idle lanes to be free. Its extra jobs slowed the
others and stood in their way, which lengthened the tail, which bought more extra jobs.

## The decision
A server says whether it computes on its own cores, in a byte of its report that version 4 leaves unused. Accelerators, backends and injected
delays do not, and are planned for as before. On cores:

1. Redundancy may take 8% more inference, whatever is idle. That is for `auto` and `resend`.
2. A cancelled redundant job is stopped, and the planner and the budget charge only what ran.
3. No groups are planned where a smaller job exists.
4. A query that is short of time gets a smaller job in place of its own.
5. A smaller job goes to the next lane that it can catch.
6. A server reports each change to all its frontends, if that is cheap beside an inference. They choose among equals at random.
7. A heartbeat is priced as 0.3 ms of inference. It was a tenth of an inference, however long that was.

Everywhere, saturation counts as lasting only after two seconds. At 90% busy the old test was met by chance, and refused queries at a
16 ms wait while most of the allowance for smaller jobs was unspent.

## What was tried on real processes
Single runs of 10 to 12 s on 32 virtual cores of an AMD EPYC without AVX-512, on a fresh machine for each block. T is the bare runtime's median with 28 cores
in use. There were 20 servers of one lane, half busy by T, and the deadline was 1.9 T + 6 ms. Compare only within a block.

| T, ms | Variant | Missed % | Jobs a query | Server ms | Rows |
|--:|---|--:|--:|--:|--:|
| 34 | Before | 10.0, 8.5 | 1.47, 1.52 | 58, 56 | 2.43, 2.22 |
| | `resend` | 3.2 | 1.03 | 42 | 1.16 |
| 36 | A cap of 10%, reports and stops | 1.14, 0.96 | 1.14 | 44 | 1.32, 1.29 |
| 34 | With 2, 3 and 7, and a cap of 8% | 1.57 | 1.12 | 46 | 1.25 |
| | A cap of 15% | 1.66 | 1.24 | 49 | 1.40 |
| | Second jobs only for the slowest 16% | 2.09 | 1.02 | 45 | 1.10 |
| 27 | With 4, preferring the server last heard from | 20.4, 20.8 | 1.06, 1.09 | 42, 43 | 1.22, 1.26 |
| | Preferring the servers that a frontend uses most | 19.5, 20.7 | 1.05, 1.04 | 41, 42 | 1.14, 1.14 |
| | Choosing at random, which was kept | 16.1, 16.9 | 1.08, 1.05 | 42, 41 | 1.18, 1.17 |

- With the cap alone, the planner gave 80 to 99% of queries a plan with a seat that the budget could not pay for. The one large photo in 250 then had no cover. Hence 2 to 4.
- The last block shows how fragile T is. Cores ran the bare model in either 25 or 44 ms, and the median fell on the quick side, while our jobs took 38 ms as before.
- Smaller jobs were first sent to the lane that opened soonest. They take 3 to 4 ms to encode and send, so they came just after a queued query had taken it.
- Stopping every cancelled job was rejected. Late outputs check reconstructions and clear strikes, and stopping a job near its end would leave only the quick ones timed.
- Our links do not have the load generator's stall under BBR. A job's time on the network was 9 ms at the 99.9th percentile under BBR, and 8 ms under Reno, over 3,300 queries each.

## In the simulator only
The two seconds took misses at 90% busy from 0.41% to 0.16%. Quicker heartbeats took albums from 0.045% to 0.027%. These gave no clear gain and were dropped:
three times the weight on a wrong label, ignoring overflow in a plan's odds, gambling longer before shrinking, and noise on the waits of busy servers.

Of the workloads with an injected delay, `surge` went from 10.40% to 10.37%, `overload` from 32.98% to 33.02%, and `busy` from 0.0029% to 0.0026%.
`small-pods`, `lean`, `crowded` and `storm` did not change. On 40 random workloads from seed 9100, `auto` lost the same one before and after.

The blocks after the first also have a cheaper server. [1381](1381-the-floor-of-the-real-job.md) says what is still missed, and why.
