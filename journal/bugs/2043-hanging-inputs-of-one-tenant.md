# Hanging inputs held every lane, and their debt had no end

**Found by** a review of the design at `5ad347da`, and then reproduced. Four different hanging inputs a second got two thirds of a lone tenant's queries refused. After 15 s of hangs, idle servers refused it for minutes.

**Cause.** Only whole tenants yielded, which does nothing with one. Debt grew all the same.

**Fix.** A job that overruns yields by itself. One at a time is let finish, or a slow input could never be answered on a busy server, and a hanging one never quarantined. If that one hangs, none is until it has been a tenth of the lanes' time. That wait does not go by the tenant's debt, since stopped jobs add to the debt, and would keep it up for ever. Debt is capped at 40 s.

**Tests.** `test_one_tenants_hanging_inputs_do_not_hold_every_lane`, and two in `crates/core/src/server/tests/tenants.rs`.

**Cost.** Of several sound jobs that overrun together on a full server, all but one may be run again.
