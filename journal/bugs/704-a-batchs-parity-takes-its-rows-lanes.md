# 704. A batch's parity took the lanes that its last rows needed

**How it showed.** On eight idle real servers with 64 lanes, and time for one inference only, a batch of 56 rows was refused as `overloaded` eight times in eight under `auto`. `plain` answered all eight.

**The cause.** Rows are admitted one by one, and each group's parity query left before the next row was seen.

**The fix.** Groups are formed and kept apart as before, but a parity query or a second copy for a request's row waits until no more of its rows have come for a millisecond, or an eighth of their slack.
The cost is that they leave that much later. A request of one row is not affected, nor is `parm`.

**The test.** `a_batch_that_fits_an_idle_fleet_has_a_lane_for_every_row` in `crates/core/tests/frontend/coding.rs` was expected to fail, and now passes. The next holds that the parity still leaves.
On eight real servers as above, all eight batches were answered, and none by the build before.

**The attack.** In the harness, batches of 3 to 400 rows came at several paces, mixed with each other and with single queries, while a server was frozen. Each row had a response, none was wrong, and only the batch that was too large for the fleet had refusals.
That is now a test. On six real servers under `coded`, batches of 4, 40 and 250 rows were all answered, with one server frozen and with none.
