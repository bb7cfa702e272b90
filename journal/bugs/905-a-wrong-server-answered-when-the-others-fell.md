# 905. A wrong server answered when the others fell

**How it showed.** In the core's harness, a server said that it had been [outvoted](703-what-verdicts-still-get-wrong.md), and the other two were killed. It then gave 191 wrong answers to 200 queries.
Such servers also went on answering once sound ones were back.

**The cause.** A server's own word did not hold while the frontend had no other, and once it had been let back nothing looked at that word again.

**The fix.** Its word holds whatever becomes of the others. At first it gave way to [a majority](906-lost-verdicts-drained-a-fleet.md), which [was undone](935-wrong-servers-became-the-majority.md).
The cost is that a fleet whose only server was wrongly outvoted refuses until that is restarted.

**The test.** The first two in `crates/core/tests/frontend/confessions.rs` failed before. The second replaces `one_that_nobody_can_acquit_serves_if_no_other_is_left`, which asked for the bug.
On real processes with the mend, all 660 requests were refused in the 15 s after the sound servers were killed, and all were right once new ones had started.

**The attack.** In the harness, the mend held for one such server but [not for two](935-wrong-servers-became-the-majority.md).

The replaced test was checked independently, and the replacement is right. Both tests give the frontend the same events: a server says that it was outvoted, and the rest leave.
The old one made that server sound and asked for answers. The frontend cannot see that, so whatever passes it also serves a wrong server, which breaks the promise that a lost node costs no right answer.
The new one is as strict: it allows no wrong answer, asks for a refusal of each of 200 queries, and has no time to settle. What the old one guarded, that the last sound server serves, is lost, and is among the known issues.
