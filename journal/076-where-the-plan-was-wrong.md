# Where the plan was wrong

*Some of these rules were removed by [142](142-a-smaller-core.md).*

Figures are simulated, and are missed %. Those for single workloads are one run each, on working copies that had several changes at once.

**Problem.** `auto` lost about 10 of 120 [random workloads](065-random-workloads.md), and [we thought](072-one-rule-for-redundancy.md#still-missed) that it feared parity too much.
We printed each plan's forecast beside the history of every missed query. That guess was mostly wrong: the plan's inputs were bad.

| What the traces showed | The mending | Seed: before, after |
|---|---|---|
| Albums piled into one batch | [A toll](077-small-batches-and-familiar-servers.md) | 730074: 0.12, 0.019 |
| Bursts swung a median of 64 samples between 12 and 33 ms, and were counted again in the shape | The median follows at once only what is beyond its own noise | 730074: 0.41, 0.12 |
| Refusals lowered a ceiling, and with nothing spent nothing could raise it. One lane made work 17 times dearer, needed or not | Queries that find no room are counted, and each plan is charged for them at the tenth power of its load | 800022: 2.5, 0.96 |
| The same for queries that queued and were late | They count too | 830029: 1.05, 0.57 |
| A job waited out its patience, and was dropped just before its batch | A server keeps it half an inference longer | 820096: 15, 3.5 |
| Under crowding the plan swung between all and nothing | The slowing that it adds counts 2.5 times | 800091: 0.40, 0.17 |
| Probes of slow servers used up the re-sends | They leave half | 800070: 0.054, 0.012 |
| A parity query that found no room barred a later rescue | A group whose parity never ran was never one | 800048: 0.61, 0.55 |
| A frontend's pause under a long deadline passed for a slow model | Any missed alarm shows a pause | 830007: 0.35, 0 |

Also, a stall counts towards the risk only if it outlasts the deadline, so a noisy machine's short pauses should buy less. That was not measured.

Dropped for no clear gain: four times the memory for the shape, gambling on longer queues, and spreading jobs over batches that are no slower when larger.

## It still loses 7 of 120
| `--seed` | code | lost |
|---|---|--:|
| 800000 | 010016e | 8 of 160 |
| 810000, 820000, 830000 | each with what the draws before it taught | 2, 4 and 3 of 120 |
| **840000** | **370e1cd, the last** | **7 of 120** |

All but the last left out `plain`, and played the rivals only where `auto` could lose. Rows: [076-random-rounds.jsonl](data/076-random-rounds.jsonl) and
[076-random-last.jsonl](data/076-random-last.jsonl). **The aim of 3 is missed,** and these counts alone do not show a gain, partly as the rivals share most of the mending.
On the last draw the old `auto` loses to the new on 15 workloads, and beats it on 2. Against today's rivals it would lose 16.

Of the seven, two have mild crowding and `coded` wins (840009, 840103). The old `auto` did better on both, so the factor of 2.5 is probably too much there: it was chosen on
workloads that wanted less parity. In three `resend` wins on full or few lanes, and in one each `hedge` and `coded`. We did not trace them.
The plan still estimates what more work would do, and never tries it out.
