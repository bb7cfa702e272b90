# 1010. A frontend's own queue passed for a deadline

**How it showed.** The outside checker saturated one core with gRPC batches. One call was refused as `deadline`, with the cause `slow_model`, though 12 of its 100 ms were left and the model took 1 ms. That was one of 32,010 such refusals.

**The cause.** A frontend with a standing queue gives the core an earlier deadline, by twice that queue's wait, so that the response gets out in time. A query that ran out of this shorter time was told `deadline`, however much had been kept back.
A standing wait of 5 ms is too short to shed the call, and with the usual margin it makes 12 ms. The record does not hold that wait, so we found this by reading, and the test confirms it. The rule is older than [800](800-dispatching-held-the-thread.md), though that mend's breaks may lengthen the wait.

**The fix.** If over 2 ms and a 32nd of its time were kept back, and the true deadline is still ahead, the refusal is `overloaded`, like that of a query which the same queue sheds. It leaves at the same moment as before, and no answer is lost.
Its cause is `socket` in place of `slow_model`. Any other cause is kept, since a canary's trial takes a stalled server as a sign of a harmful input.

**The test.** `a_query_that_is_given_up_on_early_for_our_own_queue_is_not_told_deadline` in `crates/frontend/tests/dispatch.rs` failed without the fix.
We ran the checker's scene once more with its seed, on a busy machine. None of 271 `deadline` refusals was needless, which says little of so rare a case. 582 of 188,703 refusals came late, where the first run had none on a quieter machine.
