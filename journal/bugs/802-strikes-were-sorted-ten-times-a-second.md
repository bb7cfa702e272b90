# 802. All strikes were sorted ten times a second

**How it showed.** In the runs of [800](800-dispatching-held-the-thread.md), 340 of the core's ticks in 70 s took from 1.5 to 5.5 ms of CPU. About two fifths of their samples were in the review of strikes.

**The cause.** Every input that is lost with a server leaves a record for five minutes, up to 4,096. Each review sorted them all, and looked into two records for each comparison.

**The fix.** A review reads each record once, and sorts only the 32 that it shares. Its outcome is the same.

**The test.** `a_review_does_not_look_into_records_for_each_comparison` in `crates/core/src/frontend/trust/strikes/tests.rs` counts the looks. The tests of strikes in the core and the simulator pass as they were. In a later run of 100 s, 19 ticks took over 2 ms, and few of their samples were in the review.

**The attack.** We compared the old review with the new by reading, and found no difference in outcome. `of_more_inputs_than_can_be_shared_those_with_most_strikes_are` in `crates/core/tests/frontend/strikes.rs` now checks the choice among too many. No test checks the time.
