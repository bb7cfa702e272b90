# 905. A wrong server answered when the others fell

**How it showed.** In the core's harness, a server said that it had been [outvoted](703-what-verdicts-still-get-wrong.md), and the other two were killed. It then gave 191 wrong answers to 200 queries.
Such servers also went on answering once sound ones were back.

**The cause.** A server's own word did not hold while the frontend had no other, and once it had been let back nothing looked at that word again.

**The fix.** Its word holds as a verdict does: against any server that is alone, and while the others are down or loading but still in the fleet. Those that [a majority](906-lost-verdicts-drained-a-fleet.md) let back are out again when they no longer are one, and another serves.
The cost is that a fleet whose only server was wrongly outvoted refuses until that is restarted.

**The test.** The first three in `crates/core/tests/frontend/confessions.rs` failed before. The second replaces `one_that_nobody_can_acquit_serves_if_no_other_is_left`, which asked for the bug.
On real processes with the mend, all 660 requests were refused in the 15 s after the sound servers were killed, and all were right once new ones had started.
