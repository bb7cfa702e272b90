# 1016. A charge was lost for want of room

**How it showed.** In a unit test, a server was outvoted on 257 inputs and acquitted on the first 256. It then no longer said that it was outvoted, though nobody had seen it right on the last.

**The cause.** It [noted 256 inputs](985-an-acquittal-cleared-another-inputs-verdict.md) for a version, and dropped any further one.

**The fix.** It notes 4,095, which leaves room for 20 from each of 200 frontends. Any further one leaves a charge under a name that no input has.
The cost is that such a server stays out until it is restarted. The inputs still take 32 MiB at most.

**The test.** `acquittals_on_other_inputs_do_not_end_a_charge_that_had_no_room` in `crates/core/src/server/charges.rs` failed before. The test of the bounds beside it now adds 5,000 charges, not 1,000, to pass the new limit.
