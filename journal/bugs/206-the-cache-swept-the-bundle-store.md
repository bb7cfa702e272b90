# 206. The cache swept the bundle store

**How it showed.** Where one folder was both, by a second mount or because it had been a cache first, a node deleted a version's only copy.

**The cause.** The cache marked any bundle that it used as its own, unless two paths were equal at that moment.

**The fix.** The cache marks only a folder that it makes, in the same step. `deploy` takes the mark off what it stores, under the lock that a sweep holds. Before each sweep a node also gives up any deployed bundle whose stored copy has a mark, which an older release may have left. No path is compared. A cached bundle that has lost its mark stays for good.

**The test.** `a_cache_that_becomes_the_bundle_store_keeps_what_is_stored` and `a_stored_bundle_that_an_older_cache_has_marked_is_kept`, in `crates/fleet/tests/fleet`, failed before the fix. The review's reproduction no longer shows it.

**The attack.** On real processes, `8b21706` stored a bundle in its own cache by a second path. Three of our servers then shared that folder through four rollouts and two `undeploy`s, and all five stored bundles stayed.
