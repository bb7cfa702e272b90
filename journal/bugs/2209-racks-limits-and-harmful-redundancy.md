# 2209. A late member's rack, the limit on rebuilding, and redundancy that does harm

All three were **found by** a review of the recorded limits at 5ad347da.

## A late member shared its group's rack

**Cause.** Its job was placed before it had a seat, and it was kept out of a group only for sharing a server.

**Fix.** It is also kept out for sharing a rack, where there are more racks than members.

**Test.** `a_query_that_joins_its_group_late_shares_no_rack_with_it`.

**Cost.** Simulated, work changes by under 0.5% on 14 workloads. Over eight seeds, `noisy` missed 0.081% against 0.075%, and `busy` 0.0030% against 0.0028%. Seeds differ by more.

## The limit of 5% is no bug

The runs that showed 6% to 13% counted every reconstruction, and those of stalled servers are exempt. `Rebuilt` charges a smaller job as it is sent, against nine tenths of the share, and the core's `evidence.rs` and the drill `want_of_room` hold it with no stalls. That is from reading and those tests, and we made no new measurement.

## Redundancy missed more than none

The three cases of [907](907-redundancy-on-servers-that-slow-as-they-fill.md) repeat. We charged the budget for each query that is missed for want of room:

| Inferences charged | `coded`, three lanes (`plain`: 15.6%) | `hedge` (0.2%) | `auto` (0.2%) |
|---|--:|--:|--:|
| 0 | 20.5% | 11.7% | 3.3% |
| 10 | 16.9% | 12.2% | 3.3% |
| **50** | under 16.6% | 11.2% | 3.3% |

**Cause and fix of the first.** Parity took lanes that queries then lacked, and `coded` has no plan that could back off. The charge is kept for that policy alone, since under `auto` it doubled the misses of `small-pods`, from 0.0046% to 0.0090%. Its **test** is `parity_costs_nothing_on_a_fleet_of_three_lanes`. Its **cost** is that `coded` may leave the next 200 queries or so without parity after such a miss.

**Left.** The charge does nothing for the other two, which keep their expected failures.
