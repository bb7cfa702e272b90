# 1122. An older server vouched for a lost model's canary

**How it showed.** An independent attack on [1052](1052-a-lost-models-next-version-served-at-once.md) found it. Version 2 was only mirrored, one server of three ran an older release, and etcd was wiped. `deploy` of version 2 exited 0, and it gave 30 of 30 answers.

**The cause.** Any one node could vouch for a version, and one of an older release did so for every bundle that it had loaded.

**The fix.** Nodes that say which version serves decide. If there are none, an older node must have loaded the bundle and have no more bundles than models.

The cost is that a fleet of only older nodes, whose store is lost amid a rollout, must be given its serving version with their own release's command.

**The test.** `test_nor_does_a_canary_that_an_older_server_has_loaded` in `tests/test_lost_stores.py` failed before.

**The attack.** An independent check's fleets of either older release took only their serving version, but for the case of [1136](1136-a-missing-bundle-hid-a-canary.md).
