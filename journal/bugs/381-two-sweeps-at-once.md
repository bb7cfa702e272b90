# 381. Two sweeps at once left a retired bundle in the cache

**How it showed.** After the mends to `undeploy`, `test_undeploying_a_model_lets_its_queries_finish` failed in 3 of 4 runs, waiting for a cache to empty.

**The cause.** Two changes to the store within a moment start two sweeps. The first, which did not yet know that the bundle was retired, held its lock, and the second took that for use.

**The fix.** A node runs one sweep at a time.

**The test.** The same test, unchanged, then passed 6 of 6 runs.

**The attack.** On real processes, four servers shared a cache while six models were deployed and undeployed. None was left in it.
