# 494. The gate and the pulse could end silently

**How it showed.** By reading: no panic in either is known.

**The cause.** Their tasks were not vital. After a panic in the gate's, requests would wait for ever at a node that said it was live.

**The fix.** Both are vital, so the process exits.

**The test.** None of its own, since nothing can make them panic. `crates/wire/tests/vital.rs` tests the mechanism.
