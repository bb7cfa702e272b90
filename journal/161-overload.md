# Overload: leave requests unread, and serve the newest

This replaces the last section of [entry 130](130-a-hot-frontend.md).

**Problem.** Past its capacity a frontend answered nothing. Refusing a small request costs over half of what answering it does, so refusals alone filled the core,
and requests were read oldest first.

## Choices
- **A gate before HTTP/1 requests are parsed, and after gRPC calls are read.** It lets in 2 ms of CPU at a time. With 1 ms, a frontend with 50 servers answered 7,400 a second where 3 ms gave
  5,700 to 11,000 (two runs each, on a shared machine), since fewer writes were shared.
- **In order until it has been behind for two deadlines.** Always taking the newest would lose part of the backlog of every short pause.
- **Those passed over get one round in three while their refusals would be in time, and one in eight after that.** The figures here were measured with one in twelve, which
  a test of how many are refused did not allow. One in eight takes about 4% more of the rounds from answers, and has not been measured. Only their own `timeout` sheds them.
- **Hyper holds a connection only during a request.** With its buffers kept, 10,000 connections took 185 MB. They now take 60.
- **Accepting slows only at 8,192 waiting.** We began with 1,024. But a client whose handshake is dropped sends its request a second later, and it then looks fresh.

## Measured
`benchmarks/overload.py`, one core, thousands answered in time in each of the last four seconds of a flood. Three runs in turns with `b62e2ee`, three or four fleets at a time on
an otherwise quiet machine. The same fleet varies by a third from run to run. No run had a violation.

| Offered | Before | After | Seeds, after |
|---|---|---|---|
| 25, no delay | 0 to 25 | 17 to 25 | 15270428, 14520006, 7094563 |
| 60 | 0 | 21 to 32 | 3255767, 9276738, 4555487 |
| 125 | | 25 to 32 | 1461038, 12872956, 12316126 |
| 125, in a second series | | 16 to 29 | 8617393, 3670083, 8470046 |
| 11, a 32 ms model on 50 servers | 0 to 11 | 8.2 to 10.8 | 4139867, 14423888, 15492236 |
| 30 | 0 | 10.4 to 16.0 | 7172940, 6181591, 13197049 |
| 60, no delay, through a proxy | 0 | 16 to 23 | 295385, 5975849, 10332135 |

Memory was at most 88 MB, where it had been up to 234. In the second after a flood at most 1.9% were missed, and none after that.
The first second of a flood gives about a third to a half of these rates, and up to 11,500 answers that the client counts as late: the load generator falls 120 to 420 ms behind while
it opens 10,000 connections. In later seconds there were at most 32 late answers in a run of the first series. The second had up to 1,056.

Over gRPC (`h2load`, 4,096 or 8,192 calls at once, on a shared machine) it answers 20 to 29 thousand, where it answered none. With 128 or 512 at once it answers 30 to 52 thousand. It held 104 MB at most.

## What failed: turns for a proxy's calls
The gate first stood before a proxy's calls too, and we meant it to replace shedding by the dispatch task's queue. With a 32 ms model that answered almost nothing at 12,000 to 17,000 a second,
which the old code held. The jobs ran, and their answers came too late. We infer that the steady wait in the socket was taken for a change between the two clocks, as any delay is that lasts 200 ms.
So those calls take no turns, and the old shedding is back. The proxy's row above is from before that change.
Three more things did not help there, and were dropped: a shorter wait for such calls, staying in overload for longer, and having the proxy allow for its own lag.

**Still weak:** a proxy and its frontend that are both full, with a model that takes half of the deadline. One run each on a shared machine: at 14,000 a second the final code and the old both answered nearly all.
At 18,000 it answered 7,600 to 13,500 with 415 late answers, and the old 1,900 to 17,900 with 2,449 (seeds 10581375 and 8698354). A build without link-time optimisation answered only 4,000 to 12,000
of 13,000 to 30,000, with hundreds of late answers each second. The old code answered almost none of 30,000.

## The load generator
With half of its files in use it held queries back, and then every one was late whatever the fleet did. They now fail at once, as in a client whose pool is used up.
We did not see it lose a few hundred queries on a quiet fleet: in runs with no flood its lag at the 99.9th percentile was under 1 ms, or 5 at worst. We did not test it on many machines.
