# Splitting a run: clients stay with their frontends, and records shrink to 5 bytes a query

## The problem

Kestrel takes about a hundred busy cores, so it cannot run on one machine. The run had to be spread over hosts with nothing
that logs in to them, and still end with one checker that sees every answer.

## Where the clients run

The checker excuses a broken connection only if a fault was on that frontend at that time. With clients, frontends and faults on
different hosts, that compares clocks, and skewed clocks are one of the faults that we test.

| Considered | |
|---|---|
| Clients on hosts of their own | Closest to real users. But verdicts would need a bound on skew, and every host a list of all frontends. |
| **Clients beside their frontends** | Every comparison is on one monotonic clock. The wall clock is read once, to find the start. |

We built only the second. Its costs: a query's time lacks the hop from client to frontend, and a frontend machine that loses power
takes its evidence along. Stepping clocks by an hour in mid-run changed nothing, as hoped.

Hosts need no shared disk for bundles: each deploys the same bundles to the
same path on its own disk, and `deploy` was already safe to repeat. The start time names the run's keys in etcd, so a run never
finds the last one's rollout finished for it.

## The size of a record

A log took about 120 bytes a query, or 930 MB a run. We could have had each host check its own and send a summary. That is
smaller still, but then nobody can check a run again. So logs are packed instead, losing nothing:

- Arrivals and images follow from the seed, so only the difference from that is kept, which is zero.
- An image nearly always gets the response that it got last time, so each different response is kept once.
- Times are whole microseconds, as differences, and each field has its own column for deflate.

A run of 7.8 million queries is now 35 MB, and is checked in 9 s. Reconstructions are all different, so `parm`, with 17% of them,
takes 136 MB and 31 s. We guessed 3.8 bytes a query and got 4.5.

The seed is a risk, since another machine's logarithm could draw another image. The record holds a checksum of the draws, so that
would be an error and not a false violation.
