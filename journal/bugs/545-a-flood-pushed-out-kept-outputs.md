# 545. A tenant's flood pushed out the others' kept outputs

**How it showed.** 8,192 outputs of one tenant [pushed another's out of a server](308-what-a-relay-and-a-proxy-hold.md), so that it could not be collected.

**The cause.** A server did not know whose outputs it kept, and dropped the oldest.

**The fix.** A job whose output is kept names its tenant, in eight more bytes of wire version 4. The tenant that has the most bytes loses its oldest. Older frontends' jobs count as one tenant's.

**The test.** `a_flood_of_outputs_leaves_another_tenants_in_place` in `crates/core/src/server/retained.rs` was expected to fail, and now passes. `a_server_is_told_whose_output_it_keeps` covers the frontend's part.

**The attack.** On real processes, a frontend was killed behind a proxy, with the servers, that frontend or the other one of each older release in turn. All answers were right, and the outputs were collected.
