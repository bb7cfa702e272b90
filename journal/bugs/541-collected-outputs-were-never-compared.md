# 541. Collected outputs were never compared

**How it showed.** Of 2,000 outputs that a frontend collected, [none was run on a second server](246-checks-allowed-more-than-the-promise.md).

**The cause.** Only a receipt's hash says which input such an output is for, and a client that made two collide could have had healthy servers outvoted.

**The fix.** They count towards spot checks like any other. A server that is outvoted on one is [shunned](540-an-outvoted-server-is-shunned.md), but is told so only if it gets the frontend's own job for that input wrong too.
So a false match costs a reload, a second and 100 trials, and no pause.

**The test.** `collected_outputs_are_spot_checked` in `crates/core/tests/frontend/collection.rs` was expected to fail, and now passes. The last two tests of `probation.rs` show a wrong server and a false match.

**The attack.** Read only. A tag is 128 bits of a keyed hash over the tenant, the version and the input, so a false match takes about 2^64 hashes.
