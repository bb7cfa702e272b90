# A smaller job in its place

*[143](143-servers-that-are-not-heard-from.md) replaces the bucket and the margin of a fifth.*

**Problem.** At 85-90% busy, tailcut missed about what plain re-sending does. Parity took only idle lanes, and there were none. Counting misses
by cause showed it: with strikes in and nothing else changed, 328 of `busy`'s 404 simulated misses were for want of room.

**The rule.** A query gets the most faithful job that can still be in time. If its own cannot start soon enough, the parity model runs on it
alone, in its place. A copy, a re-send, a rescue and this are now one function, `Tasks::next_job`, and a group of one is only a second kind
of job of the same task.

## Real processes
On one quiet 32-core machine, in turns with `b62e2ee`, seeds 2401-2403, at `4da5935`. There were no violations.

| | missed %, before | now | good % | rebuilt % | limit |
|---|---|---|--:|--:|--:|
| `busy` | 0.030, 0.038, 0.076 | 0.0007, 0.0023, 0.0049 | 99.987 | 0.25-0.35 | 0.005 |
| `small-pods` | 0.068, 0.090, 0.046 | 0.0069, 0.0041, 0.0069 | 99.973 | 0.69-0.79 | 0.01 |
| `surge`, `--most-rebuilt 1` | 11.5, 11.5, 11.4 | 0.014, 0.017, 0.020 | 99.44 | 18 | 0.5 |
| `kestrel-busy`, simulated, seeds 901-903 together | 0.003 | 0.0007 | 99.984 | 0.29 | 0.001 |

The aim of 0.001% is met only by the last. What is left on `busy` is mostly a query whose second server stalls too.
An earlier commit ran on five shared machines (seeds 2100-2104). On four, `busy` missed 0.0007-0.0033% against 0.035-0.071%. The fifth lost
13-50% of its CPU to neighbours, and missed 0.12% against 3.0%.

### Real JPEGs: missed
`uploads` was to miss 0.03%, and a third of what `resend` does. EfficientNet-Lite2 really runs on 20 one-core servers, and 500 photos repeat. Runs are in turns, missed %.

| | `auto` | rebuilt % | `resend` |
|---|---|---|---|
| One machine, 40 s, seeds 2501-2503: 706 a second, 52 ms | 0.67, 0.27, 0.67 | 3.4-3.9 | 1.57, 1.78, 1.08 |
| Seven shared machines, 60 s, seeds 2301-2303: 615 a second, 69 ms, about 70% busy | 0.20, 0.12, 0.14 | 2.7-3.3 | 0.54, 0.59, 0.55 |
| Simulated, 26 ms and 60 ms, no decoding | 0.022 | 0.6 | 0.098 |

The first row was scaled from a trial in which an inference took 22.7 ms. It then took 23.5 to 24.6, so the servers were 83-87% busy and the deadline 2.2 times the model, both harder than was meant.
The causes say why it is far off. Decoding takes 3 ms that the simulator does not charge, so more queries need a smaller job, and the 5% limit runs out in bursts: `no_room` and `server_queue` were
16 to 121 of a run's misses. And `socket` and `decoding` alone were 0.2%, under either policy, which we put down to the largest photos and did not trace. Stalled servers, which is what parity is for, cost 3 to 7 queries where `resend` lost 23 to 45.
A row costs 273-291 kB a query. The plan still sees extra work slow a server only through that server's own lanes, and so not where one-core servers share a processor.

## Who chooses: the frontend or the server
Both were built. `491bd92` has the server's choice, in the simulator: a job carries a fallback, which the server runs if the job has not started
in time. It also has late binding, where the frontend holds a job until its lane is about to open, and then chooses again.
Simulated, seeds 901-903; missed %, rebuilt % and jobs sent for each query.

| | `busy` | `small-pods` | `surge`, no limit |
|---|---|---|---|
| **The frontend chooses** | 0.0014, 0.27, 1.21 | 0.0060, 0.67, 1.64 | 0.040, 17.5, 1.74 |
| The server, and it turns nothing away | 0.0055, 1.14, 1.06 | 0.016, 4.5, 1.43 | 0.038, 17.9, 1.06 |
| The server, from the second try | 0.0034, 0.33, 1.18 | 0.012, 4.5, 1.46 | 0.038, 17.5, 1.41 |
| The server, from the fourth | 0.0027, 0.28, 1.21 | 0.0055, 2.0, 1.57 | 0.035, 17.4, 1.69 |
| Hold for half of the wait | 0.0022, 0.29, 1.20 | 0.021, 2.3, 1.57 | 0.014, 17.5, 1.62 |
| Hold for nine tenths | 0.0031, 0.31, 1.20 | 0.038, 2.7, 1.55 | 0.016, 17.6, 1.63 |

We expected the server to win, since it knows its queue. But it knows only its own, and below 100% busy some other server usually has a lane.
It settles for an approximation where the frontend would have found an exact answer. It does save bytes, so it may be worth another look
where rows are large and the network is slow. Holding a job saved almost none, because a frontend hears nothing new from a server that has
none of its jobs. **So a large row still costs about 1.4 times its size.** The frontend's choice also needs no change to the wire.

## What else was tried
Simulated, seeds from 901; misses summed over the seeds.

- **A smaller job goes ahead of the queries in a server's queue.** Over four seeds it took `small-pods` from 70 to 47, and `surge` from 5,045 to 2,726.
  Earliest deadline first gave 75 and 8,860.
- **A size's time must leave out its queueing.** It did not, so under load a small job seemed no quicker than a query, and the rule switched itself off: `busy` 0.018%.
- **Choose it a fifth of the slack early.** A job that expects to start just in time is often dropped just too late for anything else. `surge` went from 0.041% to 0.025%,
  and twenty one-lane servers at 80% from 0.032% to 0.022% (24 seeds). Two fifths rebuilt twice as many for little more.
- **Also send the query's own job when trouble gets it a smaller one.** That rebuilt a third fewer, with no clear change in misses. Dropped.
- **Let redundancy go on when servers are saturated.** `surge` went from 0.2% to 1.5%, since queries that had a seat in a group could have no smaller job. Dropped.
- More patience on a slow network, and guessing the queue of a server that we have not heard from, gained nothing clear.

## The limit of 5%
It is a bucket that each answer fills by four fifths of the share, and that holds a fifth of five seconds' worth. At first a token was spent
when the answer came, which let every query of one busy moment through: the independent check measured 6.7%. It is now spent as the job is sent,
and the same drill gives 3.9%. Under the default, `surge` misses 10.1% in simulation, which is the point: the fleet is too small, and says so.

## Idle servers
At `night`, `auto` still made groups, because an inference had the same price on idle servers as on busy ones. The price now falls with the load,
and a cover that nearly every query would get is sent at once. Over 30 simulated seeds that took it from 68 misses to 22, for twice the work on servers
that have nothing else to do. **`replicate` has 14,** with twice the servers and quicker heartbeats. Cheaper heartbeats did not close the gap (23).
A frontend that is short of CPU pays for those copies too, and the plan does not see that yet.
