# 321. A second group after a lost parity

**How it showed.** A query whose server died, and whose group's parity server died too, was rebuilt from a new group of
one.

**The cause.** A group with no parity output was dissolved in the same way whether or not a server had taken its parity
query.

**The fix.** If one had, its members may have only their exact outputs from then on. Such a query may now be refused
where it was rebuilt.

**The test.** `a_group_that_lost_a_member_and_its_parity_is_not_replaced` in `crates/core/tests/frontend/coding.rs` is a
review's reproduction, and failed before.

**The attack.** An independent attempt played 400 random runs of `crates/core/tests/frontend/chaos.rs`, in which each parity query shows its members. No query had a second group after a lost parity. With the fix taken out, 3 of 40 runs fail. No real processes were used.
