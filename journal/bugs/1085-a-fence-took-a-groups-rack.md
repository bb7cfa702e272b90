# 1085. A fence took a rack that a group needed

**How it showed.** An independent check of the core found it. On eight idle servers in five racks, 7% to 15% of a batch's groups had two jobs on one rack.

**The cause.** A request, or a small tenant, is kept from one server in eight. That server could be its rack's only one.

**The fix.** Of up to 16 fences, the first that leaves as many racks, or ten, is taken. A tenant that has been penned for harming servers may still have fewer.

**The test.** `a_batch_is_not_kept_from_a_rack_that_its_group_needs` in `crates/core/tests/frontend/tenants.rs` failed without the fix.

**The attack.** An independent check repeated the case, and all 150 groups used all five racks.
