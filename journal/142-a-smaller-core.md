# A smaller core

It replaces the parts of [71](071-learning-real-times.md), [76](076-where-the-plan-was-wrong.md) and [77](077-small-batches-and-familiar-servers.md) that describe the rules removed here.

**Problem.** The core had tripled in a round, to 8,971 lines. Its centre had 1,007, sent jobs from five places, and was imported by its own parts.

**Now** `frontend/mod.rs` only routes events. `tasks/` follows a query's life, with one function that sends. A link has one `health()`, a policy is a row
of a table, each version has its own budget, and the collector is a state machine of its own. The plan's numbers are constants in one file
and not a struct, since nothing sets them. The core has 8,600 lines: 1,090 of quarantine and comparison went, and it gained strikes, causes of misses, the frontend's admission and tests. That is 4% smaller, and less than was hoped.

## Each rule, judged
Simulated, on 80 random workloads (`sim-random --seed 7000`), `auto` alone. The figure is the geometric mean of misses without the rule over misses with it,
and chance moves it by about 0.02. "Worse" counts workloads that missed 1.5 times as much, plus 0.01%.

| Removed | mean | worse | | Kept | mean | worse |
|---|--:|--:|---|---|--:|--:|
| `scarcity` | 1.01 | 0 | | Counting overflow | 1.06 | 3 |
| `CAUTION` | 1.02 | 1 | | Albums' companions | 1.01 | 1, ninefold |
| The search for a fill time | 1.00 | 0 | | Five onsets of a stall | 1.02 | 1, twentyfold |
| Two of three limits on tries | 1.00 | 0 | | The server's overrun | 1.01 | 2 |
| Patience that grows by 1.4 | 1.02 | 2 | | | | |
| A precaution waits an eighth of a turn | 0.98 | 0 | | | | |
| Routing round overdue jobs | 0.98 | 0 | | | | |
| `Noise`, against a fixed band | 1.04 | 1 | | | | |
| Those and `record_mishap`, together | 0.99 | 2 | | | | |
| Measuring `unplaced` | 1.00 | 0 | | | | |

`is_with_parity` went with the quarantine. Two came back in simpler forms. Patience grows by a half at each try, which also replaces the try from which
a job took any queue. And the last two tries are kept for a query that has nothing else running, because a test showed a precaution using them all up.
The rules that stay, crowding, the rescue by parity, and the new ones of [141](141-a-smaller-job-in-its-place.md) each have a test that was seen to fail with the rule switched off.

## Servers that run batches
On seeds 7000-7119 `auto` lost to a simpler policy three times. On fresh seeds it lost 4, 7 and 15 times in 120, so the first figure was luck. Half of the
losses were on servers that run batches. Two rules priced parity there, and on 86 such workloads it won once.

| On 86 workloads with batches | lost | misses over the best rival's |
|---|--:|--:|
| As it was | 13 | 1.31 |
| Parity three times as dear | 11 | 1.29 |
| No planned parity | 15 | 1.38 |
| ... and copies for stragglers only, with a rescue by parity | 9 | 1.28 |
| **Just as `resend`** | 6 | 1.24 |

So one rule replaces the two. It costs the named workload `batches` a gain that it had briefly had (0.0029% simulated), and leaves it where it was (0.0049%).

## Two figures that are missed
**`auto` loses 22 of 480 random workloads, or 5.5 in 120, where the aim was 3.** It wins 33. The seeds are 120 each from 7000, 8000, 9000 and 10000, and had been
looked at before. The rivals gained from strikes too. Most losses are on servers that run batches, slow down as they fill, or get albums.
No setting moved it: overflow counted four times lost 20, `CAUTION` 24, work at a third of the price 29, redundancy only up to 80% busy 27, and a smoothed
median 22. The planner judges work by a model of its effects. A plan that compared its own results with and without might do better, and has not been tried.

**A query on `slice` takes about 9% more CPU than in release 0.1,** where the aim was no more. That is the median of 14 pairs of 30 s runs in turns on seven shared
machines (seeds 2200-2206 and 12200-12206), which ranged from 4% less to 20% more. Most of it is in the frontend. A profile is flat: no function has more than 0.6%,
and the kernel has over 40%. At 600 queries a second every wake-up finds cold caches, so the cost follows the amount of code on the path.
Causes were added to the count of requests after that measurement.

## No workload is worse
Missed %, simulated over seeds 901-909, and on real processes in turns with `b62e2ee` on shared machines (seeds 2310-2312, one machine for each; [every run](data/142-beside-0.2.jsonl)).

| | simulated, before | now | real, before | now |
|---|--:|--:|---|---|
| `slice` | 0.0018 | 0.0013 | 0.0017, 0.0052, 0.0014 | 0.0007, 0.0017, 0.0007 |
| `lean` | 0.0030 | 0.0005 | 0.0014, 0.0056, 0.0014 | 0, 0.0007, 0 |
| `no-spares` | 0.0026 | 0.0008 | 0.0010, 0.0042, 0.0028 | 0, 0.0045, 0.0021 |
| `storm` | 0.028 | 0.0088 | 0.026, 0.036, 0.030 | 0.014, 0.013, 0.011 |
| `night` | 0.015 | 0.0036 | 0.0047, 0.014, 0.028 | 0, 0.014, 0.0047 |
| `batches` | 0.0049 | 0.0049 | 0.012, 0.0063, 0.0076 | 0.0056, 0.0017, 0.0045 |
| `costly-parity` | 0.0059 | 0.0051 | 0.0070, 0.011, 0.0066 | 0.0049, 0.0059, 0.0094 |
| `crowded` | 0.130 | 0.130 | 0.12, 0.14, 0.17 | 0.11, 0.16, 0.17 |
| `fast-model` | 0.0002 | 0 | 0, 0.0003, 0.0003 | 0, 0, 0 |
| `uneven` | 0.0012 | 0.0009 | | |
| `rack-loss` | 0.0015 | 0.0007 | | |
| `overload` | 32.7 | 32.8 | | |

`overload` refuses 0.2% more queries than it did, and sends each to more servers first, which is what one limit on tries costs.
