# 766. A penned tenant ended each server that came back alone

**How it showed.** In the core's harness, 16 servers came back one at a time after an outage, while a tenant kept sending new harmful inputs. It ended all 16, so the other tenant never had one.

**The cause.** [Its part](548-a-fence-set-in-an-outage.md) is chosen among the servers that hold the model. Where that was one, it had no fence at all.

**The fix.** The part is then chosen among those that had the model when they were lost too. Six of the 16 now last, as the part is still chosen anew whenever the fleet grows.
The cost is that a small tenant that was blamed for an outage may be refused until a second server is back. A model that has only one server is as before.

**The test.** `a_penned_tenant_cannot_end_each_server_as_it_comes_back_alone` in `crates/core/tests/frontend/tenants.rs` failed before.

**The attack.** In the harness, with servers that came back at new addresses, the tenant ended 8 or 10 of 16 while lost ones stayed listed. Where each was the only one listed, it ended all 16, since that looks like a fleet of one.
No mend was tried, and `known_issue_nor_where_each_is_the_only_one_that_is_listed` is expected to fail.
