# 765. A forgotten answer showed what another tenant had sent

**How it showed.** In the core's harness, a tenant had an input answered that shares its place in the [table of answers](462-copies-showed-what-others-had-sent.md) with another tenant's photo.
Its 64 copies were then 3 jobs if that photo had been sent meanwhile, and 64 if not.

**The cause.** The place followed from the fingerprint and the tenant, so anyone could work it out.

**The fix.** Each frontend mixes its own random seed into the place.

**The test.** `an_answer_that_is_pushed_out_of_memory_does_not_show_what_another_tenant_has_sent` in `crates/core/tests/frontend/tenants.rs` failed before.

**The attack.** In the harness, 9 of 20,000 inputs showed a difference, about as many as share a place by chance in the two tables. So a tenant would have to search blindly, for each frontend. A real frontend's seed is random.
