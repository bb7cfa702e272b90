# 1052. The next version of a lost model served with no rollout

**How it showed.** An independent check of the operator's commands found it. etcd lost its data while the nodes served on. A routine `deploy` of version 2 then took all the traffic at once, and the model's settings were gone.

**The cause.** A model with no record was taken for a new one, whose first version serves at once.

**The fix.** If nodes run a model that has no record and was not undeployed, `deploy` takes only the version that they serve. The error names it, and says to give the settings first.
Reports have its name in `memories`. For nodes of older releases, the bundle must be one that they have loaded.

It costs `deploy` two more readings of the reports. An operator who no longer has that version must run `undeploy --force` first, and queries are refused until the next one has loaded.

**What is left cannot be mended.** Until a node has registered again, which takes some seconds after it reaches the store, a wiped store is the same as a new one. Nodes must follow it then too, or they could not catch up.

**The test.** `test_the_next_version_of_a_lost_model_does_not_serve_at_once` in `tests/test_lost_stores.py` failed before.
`test_nor_does_the_next_version_serve_if_no_node_has_reached_the_wiped_store_yet` shows what is left, and is expected to fail.

**The attack.** An independent check found three ways round the check ([1122](1122-an-older-server-vouched-for-a-canary.md), [1123](1123-other-weights-took-a-lost-versions-name.md), [1124](1124-a-stale-node-vouched-for-an-old-version.md)).
