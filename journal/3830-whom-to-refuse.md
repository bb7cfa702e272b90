# 3830. Whom to refuse

## The problem
On five one-core servers, a tenant that needed a sixth of the fleet missed 35% beside a flooding one. The backlog was ordered by priority and deadline alone, so every tenant lost the same share.
`--tenant-share` protected the small tenant, but the flood then lost 61% where 36% was necessary.

## Ideas that were not built
- **Drop the largest tenant's query when the backlog is too long.** That needs the rate at which this frontend gets lanes, which other frontends change. A margin for 0.1% would refuse bursts that fit.
- **Serve the shortest backlog first.** Of two floods, the smaller would take all it wants.
- **Fair queueing at all times.** A tenant with a bulk of patient queries would take half of the lanes from one whose queries cannot wait, though there is room for both.

## What was built
A query's place in the backlog is its deadline less a *head start* of up to eight inferences. The backlog itself is unchanged. The largest tenant has none, and the others have more the less lane time they have lately had.

The simulator now plays tenants, and shows the same 35%. These are missed % over 60 s of seed 2, with an 18 ms model and 56 ms allowed. Loads are shares of the full rate.

| | Before | By time served, always | By time claimed, beyond twice as much | **By time claimed, under overload** |
|---|--:|--:|--:|--:|
| 0.167 beside 1.33: the small one | 36.5 | 0 | 0 | 0 |
| 0.167 beside 5 | 82.9 | 0 | 0 | 0 |
| 0.33 beside 1.33 | 42.0 | 0 | 7.2 | 0 |
| 0.167 beside a flood that comes for 2 s in every 4 | 27.9 | **1.4** | 1.7 | 0.15 |
| 0.9 and 3, where equal time gives 48 and 84 | 76, 75 | 47, 83 | 63, 79 | 45, 84 |
| Ten of 0.08: all | 0.06 | **1.2** | 0.08 | 0.06 |
| 0.7, beside 0.25 that has 10 s | 0.04 | 0.05 | 0.02 | 0.03 |

- **Short of overload, any other order than the deadlines' costs misses.** Among equal tenants the largest is so by chance, and its queries were starved for nothing.
- **Count a query when it comes, and take it off if it is refused.** Counted when answered, a new flood was the smaller tenant at first, and got the head start.
- Exact answers were 0.94 to 0.95 of the full rate, before and after.

Overload begins once refusals come to a share of all claims in about the last second:

| That share | Never | 5% | **2%** | 1% |
|---|--:|--:|--:|--:|
| 0.167 beside 0.78: the small one | 2.8 | 2.1 | 1.1 | 0.11 |
| 0.167 beside 0.83 | 5.6 | 1.8 | 0.33 | 0.15 |
| Ten of 0.09: all | 1.2 | 1.3 | 1.9 | 2.8 |
| Ten of 0.08: all | 0.06 | 0.06 | 0.06 | 0.13 |

## Once jobs queue at servers
With no reservations, several frontends' floods fill the servers' queues, which a place in the backlog does not pass. These are the small tenant's missed %, beside 1.33. *Far* is four servers of four lanes, 4 ms from six frontends.

| While tenants share an overloaded frontend | Five servers | Far, 22 ms | Far, 8 ms |
|---|--:|--:|--:|
| The flood joins queues of half its slack | 0.22 | 6.0 | 17 |
| Of a fifth | 0 | 1.6 | 0 |
| Of one round trip | 0 | 1.5 | 0 |
| A fifth, and the small tenant ignores the queues | 0 | 0.74 | 0 |
| **A fifth, and the flood's jobs have the next lower priority** | 0 | 0.01; 0.08 in the final code | 0 |

Servers of 0.5 know priorities too. Exact answers are then 0.96, 0.94 and 0.97 of the full rate, where the first row has 0.97, 0.96 and 0.96.

## What it costs, and what is left
Many equal tenants on a fleet that already misses 1% miss about half as many again. A small tenant still shares the misses of a fleet that is only just full.

Each frontend decides alone, and only for queries in its backlog. So `--tenant-share` stays: it is a limit that also holds for accelerators, for long jobs and for memory.
Its refusal of a request's last model ([2710](bugs/2710-a-share-refuses-the-last-of-several-models.md)) had a cause of its own. The models of one request now count as one request, by the id that their rows already share.
