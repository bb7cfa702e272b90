# 5004. Frontends never found a model's servers

**Who found it.** An independent test of large fleets at db498c4a.

**How it showed.** Half of 96 servers could not load one of two models. Some frontends refused every query of it for good, while 48 idle servers had it.

**The cause.** A frontend took a stand-in only for a server that offered nothing at all. A suspension, a slow load or a canary that few servers have would do the same.

**The fix.** The ring names the bundles that the frontend has loaded, and it wants its sixteen servers for each. If it lacks some, it asks the rest of the pool in turn, and keeps those that have the bundle. It begins before any query comes, and goes back to its own servers once they have it.

Every frontend lacks a new version while servers load it, so the search asks only 16 servers in two seconds. It asks 128 once a query has found no server. We did not read who holds what from the store, since every frontend would then follow every server's report.

**The tests.** `searching.rs` has 600 servers: none of the frontend's own with the model, all of its own suspending it, one holder in all, and none.

**The cost.** Up to sixteen more links for each scarce version, and sixteen for the search. A frontend keeps searching, at eight connections a second, while a version has fewer than sixteen servers in a larger pool. If one server in 600 has it, a frontend can refuse its queries for up to ten seconds.
