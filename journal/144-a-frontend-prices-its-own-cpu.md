# A frontend prices its own CPU

It replaces the end of [162](162-a-frontend-that-loses-cpu.md).

**Problem.** Frontends on a machine with no CPU left collapse, and make it worse themselves. Their own delays look like slow servers, so they send more copies
and parity, and ask for quicker heartbeats, and each of those is another wake-up. The plan knew what work costs servers, and nothing of what it costs the frontend.

**The rule.** The plan already puts a price on extra work and on heartbeats. Both are now multiplied by `1 + (lateness / (0.05 x slack))^6`, where `lateness` is how late the frontend's
timers have been. With 25 ms of slack that is nothing at 0.5 ms, double at 1.25 ms, and over a thousandfold at 4 ms. There is no mode to enter or leave.

## What was tried
`benchmarks/starved_host.py`: frontends at 600 queries a second share one core, and a thief takes a quarter of it. It now plays `slice`, so that servers stall and redundancy is worth
something. Real processes on seven shared machines, with random seeds. These are the ranges of missed %, in trials of the rule with two other constants.

| On the core | no rule | prices rise with the timers' lateness |
|---|--:|--:|
| 5 frontends | 0.2 to 2.2 | 0.05 to 1.4 |
| 6 | 0.4 to 47 | 0.07 to 14 |
| 7 | 0.5 to 51 | 0.5 to 14 |
| One, at 3,200 a second | 0 to 0.08 | 0 to 0.12 |
| One, at 5,000 a second | 0.04 to 12 | 0.003 to 5 |

**The other signal was the kernel's:** the share of time that the frontend runs or waits for a core. It gave up redundancy too soon, and missed 0.02% to 0.21% at half load.
It also needs the operating system, so the simulator could not see it. `b9519e8` has both.

Eight to ten frontends collapse either way. A query takes at least 120 us there, so that is plain overload.

## What we got wrong
An idle frontend sleeps through its upkeep, and our first version took that for lateness. `night` went from 0.004% to 0.0099% in simulation. The upkeep is now done
before a query is admitted to an idle frontend, and `night` misses 0.0029%. One long pause must not pass for a shortage either, so each late timer counts for at most twice the present estimate, plus 1 ms.

## The final rule, on a quiet machine
In turns, `c4701b8` against `6dea871`, three runs each with random seeds. Missed %, and the inferences for each query.

| On the core | before | after | work, before | after |
|---|---|---|--:|--:|
| 5 frontends | 0, 0.008, 0.017 | 0.008, 0.067, 0.12 | 1.29 | 1.25 |
| 6 | 0, 0.049, 0.11 | 0.063, 0.13, 0.16 | 1.32 | 1.22 |
| 7 | 0.44, 0.90, 1.1 | 0.22, 0.83, 0.87 | 1.34 | 1.16 |
| 9 | 8.8, 10, 27 | 1.4, 6.4, 19 | 1.42 | 1.11 |

**It is a trade.** Near the edge it gives up some cover that it could have afforded, and misses up to a tenth of a percent more. Past the edge it misses about a third less, and it no longer adds to the load.
On `rollout` with too few cores it [halves the misses](151-loading-beside-the-queries.md#with-a-control). A full machine still misses a great deal.
