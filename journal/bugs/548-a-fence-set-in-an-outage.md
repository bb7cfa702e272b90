# 548. A fence that was set in an outage starved its tenant

**How it showed.** In the core's harness, all 16 servers died under the largest tenant, and came back two first. It was then kept to 8 of the 16, though it did nearly all of the work.

**The cause.** [Its part](461-an-ordinary-fault-starved-a-tenant.md) was chosen among the two, and stood for 50 s.

**The fix.** The part is chosen anew whenever more servers hold the model than it was chosen among. It still does not follow a shrinking fleet.

**The test.** `a_tenant_that_is_blamed_for_an_outage_has_the_servers_as_they_come_back` in `crates/core/tests/frontend/tenants.rs` failed before.

**The attack.** In the core's harness, a hostile tenant ended every server that came back alone. That is mended in [766](766-a-penned-tenant-ended-each-lone-server.md).
