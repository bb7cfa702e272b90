# 461. An ordinary fault starved a tenant for ten minutes

**How it showed.** In the core's harness, three servers died under a tenant that did most of the fleet's work with a heavy
model, beside one with more but cheaper queries. It was kept to 10 of the 29 servers left. A tenant whose model was
on few servers was kept to 2 of its 8, though it did over a quarter of the work.

**The cause.** The [part that a blamed tenant is kept to](294-a-new-harmful-input-each-time.md) went by its share of the
answers, whatever they cost, and was that share of only the servers that hold its model.

**The fix.** Each answer counts for its model's usual time, and the part is that share of all the frontend's servers. One
that holds the model is still always left outside. The cost is that a tenant with much work elsewhere may use nearly
all the servers of a small model that it harms.

**The test.** The two tests `a_tenant_that_is_blamed_for_a_fault_keeps_…` in `crates/core/tests/frontend/tenants.rs` failed before.

**The attack.** An independent attempt, in the core's harness, found that [a part chosen during an outage](548-a-fence-set-in-an-outage.md) starved its tenant for 50 s.
