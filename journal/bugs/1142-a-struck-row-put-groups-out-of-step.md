# 1142. Under `parm`, a struck row put groups out of step

This bug is open.

**How it showed.** The policy was `parm`, one of five servers was frozen, and one client sent batches of four, drawn from 2,000 images. After some 15 to 70 batches, about half had rows refused as `deadline`, until the link was cut.
No answer was wrong, and `auto` and `coded` refused none. An independent check of [1020](1020-a-test-of-rollouts-failed-once.md) found it. It is older than that fix, whose count was of new images only.

**The cause.** An image that went to the frozen server has a strike, so when it comes again it takes no seat. `parm` sends parity for full groups only. So every later group is split between two batches, and a client that waits for one batch before it sends the next never fills it in time.
A batch of three would do the same.

**Why it is open.** To seat a struck input would let a harmful one reach more servers. To close groups early would make `parm` another policy than the one that it is there to be compared with. We tried neither. Use `auto`, which is the default.

**The test.** `known_issue_under_parm_an_input_with_a_strike_leaves_later_batches_their_cover` in `crates/core/tests/frontend/strikes.rs` is expected to fail. With a new input in place of the struck one, every row has its cover.
