# 294. A new harmful input each time

**How it showed.** One tenant ended all 16 servers with eight requests, by changing a pixel of a harmful input.

**The cause.** Strikes go by an input's bytes, and nothing was held against its sender.

**The fix.** Each lost server is put down to one tenant, and a tenant with three losses in ten minutes is kept to a part
of the servers that fits its share of the answers. A tenant with under half of the answers is always kept from one
server in eight, so that one batch cannot reach them all. A fleet of one tenant is not touched. Where there are several,
a small tenant's bursts have an eighth less room, and after three kills a large one may lose a sixteenth of the servers
for ten minutes. The largest tenant's first batch can still reach every server. Keeping servers from it beforehand would
leave them idle, so that was not done.

**The test.** `a_tenant_that_keeps_finding_harmful_inputs_leaves_the_others_served` and
`one_batch_of_a_small_tenant_cannot_reach_every_server` in `crates/core/tests/frontend/tenants.rs` failed before, and
its last test shows what is left. A review's reproduction lost 6 of 16 servers, and the other tenant was answered.

**The attack.** An independent attempt found that [an ordinary fault could starve a tenant](461-an-ordinary-fault-starved-a-tenant.md) whose model is heavy,
or is on few servers. The largest tenant's first batch [was bounded later](543-the-largest-tenants-first-batch.md).
