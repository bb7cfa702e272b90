# 2408. Redundancy did harm until crowding had been measured

**Found by** two fresh seeds of the simulator ([907](907-redundancy-on-servers-that-slow-as-they-fill.md), [2209](2209-racks-limits-and-harmful-redundancy.md)).

**Cause.** We logged what the planner knew. After the load rose, servers reported a crowding of 0.1, and needed ten seconds and more to reach 0.36. Their estimate starts from none, and a small server runs few jobs. Meanwhile the planner copied every query, and then measured its times under those copies.

**Fix.** What a server of several lanes reports starts from a half.

| Missed, 16 seeds (`plain`: 0.2%) | `hedge` | `auto` |
|---|--:|--:|
| Before | 11.8% | 2.9% |
| Quiet servers left out of the mean | 11.8% | 2.9% |
| The estimate raised by 30% | 11.1% | 2.8% |
| It starts from a half, in so far as jobs have lately run together | 9.8% | 3.2% |
| **It starts from a half** | 0.2% | 0.2% |

**Tests.** The two expected failures in `lab/sim/tests/random_faults.rs` now pass.

**Cost.** A fresh server may get less redundancy for its first few dozen jobs. We feared that an idle fleet would never correct the guess, but `night` still has its copies at 10 queries a second. On it, `slice`, `crowded`, `small-pods` and `batches`, with three seeds each, work changed by under 0.3% and no share missed rose by more than a fiftieth.
