# 280. `parm` kept groups that never filled

**How it showed.** After five models had each had one large request and been removed, an idle frontend refused large
requests.

**The cause.** Under `parm` a group waits until it is full, and holds its members' bodies and its version meanwhile.

**The fix.** A group that nobody has joined by 2 s after its last member's deadline is let go. At under one query every
2 s, `parm` therefore sends no parity.

**The test.** `under_parm_a_group_that_never_fills_lets_go_of_its_inputs` in `crates/core/tests/frontend/coding.rs`
failed before. In a review's reproduction the large requests were answered.

**The attack.** An independent attempt, in the core's harness, gave a group members that were turned away, hung up, or had far more time than the others. It was let go, as a test in `coding.rs` now holds.
