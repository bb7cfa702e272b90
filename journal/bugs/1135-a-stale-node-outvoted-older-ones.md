# 1135. A stale node outvoted those of another release

**How it showed.** An independent check found it while attacking [1124](1124-a-stale-node-vouched-for-an-old-version.md). In a fleet of mixed releases, after a wipe, one stale node had the highest epoch. `deploy` took its undeployed version, which then gave every answer.

**The cause.** Only nodes of this release were counted against the one with the highest epoch, and only if that was of this release too.

**The fix.** Before any bundle is taken, every node that holds the model is counted. One of an older release is for the bundle if it has loaded it.

**The test.** `test_nor_does_that_of_a_stale_node_among_older_ones` in `tests/test_lost_stores.py` failed without the fix.

**The attack.** No stale node got its version past an independent check. But older servers that could not fetch the only version voted against it, so they now count for it. `test_older_servers_that_could_not_fetch_the_only_version_are_not_against_it` failed without that, and nobody has attacked it.
The cost of the vote is that if most nodes are older and missed a rollout, both versions are refused until they restart.
