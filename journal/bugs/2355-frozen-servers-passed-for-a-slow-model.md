# 2355. Frozen servers passed for a slow model

**How it showed.** An independent test of the operator's tools at 952d516f froze every server of a 0.3 ms model. Of 480 missed rows, 336 counted as `slow_model`, and `status` advised a quicker one.

**The cause.** A quick model's jobs are overdue long before a heartbeat is missed. They are then written off, and no alarm watches them, so their servers were never found silent.

**The fix.** As a query is refused, we look at whether any of its servers owes us a heartbeat. Queries that end before the first is due still count as `slow_model`: 16 of the script's 480 rows, so it still reports the bug. Nothing tells the two apart by then.

**The cost.** None for queries that are answered.

**The test.** `rows_that_frozen_servers_miss_are_not_put_down_to_a_quick_model`. Without the fix, none of its rows had the right cause.
