# 553. Smaller jobs that could not be used crowded out exact answers

**How it showed.** Simulated, on fleets whose model is often too slow for the deadline, `auto` missed more than `plain`: 20% against 7.6% on one workload of `sim-random`, and 32% against 23% on another.

**The cause.** [Only so many answers may be rebuilt for a slow model](224-a-slow-model-had-no-limit.md), but nearly every query still got its smaller job. Those took lanes, and their outputs were thrown away.

**The fix.** Where the model has too little time and that limit is reached, no smaller job is sent as a precaution. Those two workloads now miss 6.5% and 24%. Of 40 drawn, seven changed by more than a seventh, all for the better.
The cost is that such a query, if its server stalls, gets its smaller job only once the stall is noticed.

**The test.** `a_smaller_job_that_could_not_be_used_takes_no_lane` in `crates/core/tests/frontend/evidence.rs` fails without the fix.

**The attack.** In the core's harness, with `--most-rebuilt 0` and 24 to 36 ms for a 32 ms model, a query on a frozen or dead server was rebuilt every time. Its smaller job left at most 3 ms later.
