# 270. A quiet frontend was refused after a suspension

**How it showed.** After its machine had been suspended for 5 s, a frontend with a query every 12 s had them all
refused.

**The cause.** A server takes a steady delay for a change of clocks. But it also forgives drift, so jobs that came far
apart never showed the same delay.

**The fix.** The comparison allows for the drift that was forgiven, and a peer that has sent nothing for 20 s is
believed afresh. So a server that freezes just then may run a job that has expired. The first query after a suspension
is still refused, unless it follows such a silence.

**The test.** `a_peer_that_was_suspended_is_soon_believed_again_however_little_it_sends` in `crates/core/src/clock.rs`
failed before. In a review's reproduction the first query was refused and the next five were exact.

**The attack.** An independent attempt, on the clock alone, found that [an uneven network](554-a-suspension-on-an-uneven-network.md) kept a suspended peer from being believed again.
