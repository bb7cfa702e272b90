# 704. A batch's parity takes the lanes that its last rows need

**How it showed.** On eight idle real servers with 64 lanes, and time for one inference only, a batch of 56 rows was refused as `overloaded` eight times in eight under `auto`. `plain` answered all eight.

**The cause.** Rows are admitted one by one, and each group's parity query leaves before the next row is seen.

**The fix.** **None yet,** and none was tried. The parity would have to wait for the last row, while its members are still kept apart. Smaller batches or a longer timeout avoid it.

**The test.** `known_issue_a_batch_that_fits_an_idle_fleet_has_a_lane_for_every_row` in `crates/core/tests/frontend/coding.rs` is expected to fail.
