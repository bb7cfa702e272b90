# 1124. A stale node vouched for a version that had been undeployed

**How it showed.** An independent attack on [1052](1052-a-lost-models-next-version-served-at-once.md) found it. A frontend was cut off while version 2 replaced version 1, and came back after a wipe of etcd.
The error's hint said to deploy version 1 first. That exited 0, and version 1 answered everything.

**The cause.** Any one node could vouch for a version, however old its view.

**The fix.** The nodes with the model's highest epoch decide. Epochs begin anew after an `undeploy`, so if more nodes serve something else, `deploy` does not guess. It takes no version until the stale ones have been restarted.

**The test.** `test_nor_does_the_version_of_a_node_that_was_cut_off` in `tests/test_lost_stores.py` failed before.

**The attack.** It held on an independent check's fleet of this release, and not on a mixed one ([1135](1135-a-stale-node-outvoted-older-ones.md)).
