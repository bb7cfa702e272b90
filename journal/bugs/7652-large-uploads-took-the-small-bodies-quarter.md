# 7652. Large uploads took the quarter that is kept for small bodies

**Found by** an independent test of [7300](../7300-a-tenant-has-a-part-of-what-the-others-leave.md), which caused it.

**How it showed.** With `--tokens`, one tenant had 15 uploads of 4 MB under way. When another began four, all of the first one's small queries were refused.

**Cause.** Each tenant's large bodies had three quarters of what the others left of the whole, so together they passed three quarters. The unit test that forbade this had been changed to fit.

**Fix.** Large things are counted by themselves too, and all tenants' stop at three quarters. A tenant leaves a quarter of what the others leave of that, and 10 MiB at most. The unit test is as it was before 7300.

| Of 80 MiB | They hold | A newcomer's largest body |
|---|--:|--:|
| One tenant's large bodies | 50, from 60 | 7.5, from 15 |
| Two floods of large bodies | About 26 each, from 34 | 6, from 8.5 |

The quarter, a lone tenant's 60 MiB and room for another tenant's large photo cannot all be had in 80. Leaving a plain quarter would give a lone tenant 45 MiB, and an eighth would leave a newcomer under the documented 7.5.

**Test.** `a_part_fills_up_by_itself_and_counts_towards_the_whole` and `large_bodies_of_any_tenants_leave_a_quarter_for_the_small_ones_of_each`. Two tests of 7300's arithmetic now have the table's figures.

**Cost.** With `--tokens`, a request that needs 50 to 60 MiB is now `too_large`, and a tenant's background work has 25 MiB where it had 30. `--max-buffered-mb=96` gives both back. Without tokens nothing changes, and nor does the memory for decoding.
