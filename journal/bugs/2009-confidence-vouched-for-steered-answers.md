# 2009. `min_confidence` vouched for steered answers

**Found by** the measurements of [054](../054-hostile-neighbours.md). With `tile`, one hostile image left 82% to 88% of its neighbours' reconstructions wrong at a confidence of 0.9 or more.

**Cause.** Confidence is read from the gap between rebuilt scores, and `tile` and `sum` subtract a neighbour's unbounded scores, so the neighbour sets that gap.

**Fix.** With those codes, a query that has any `min_confidence` joins no group. Neither code is ever chosen unasked.

**Test.** `no_min_confidence_is_met_by_a_code_that_a_neighbour_can_steer`.

**Cost.** Such queries are covered only by copies and re-sends.

**Left.** The default code still gives a hostile member's class to 21% to 36% of its group's reconstructions. Any code that subtracts a neighbour's output inherits the parity model's error on that neighbour, which its sender chooses. `slots` subtracts nothing, but is no erasure code. We tried no new code.
