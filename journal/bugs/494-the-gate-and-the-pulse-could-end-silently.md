# 494. The gate and the pulse could end silently

**How it showed.** By reading: no panic in either is known.

**The cause.** Their tasks were not vital. After a panic in the gate's, requests would wait for ever at a node that said it was live.

**The fix.** Both are vital, so the process exits.

**The test.** `crates/transport/tests/vital.rs` gives the gate a service that panics, and failed with the fix taken out. Nothing can make the pulse panic. `crates/wire/tests/vital.rs` tests the mechanism.
