# 1123. Other weights took a lost version's name and all its traffic

**How it showed.** An independent attack on [1052](1052-a-lost-models-next-version-served-at-once.md) found it. After a wipe of etcd, `deploy` of a retrained model under the serving version's name exited 0, and it answered everything with no rollout.

**The cause.** Only the name was compared.

**The fix.** A report's `memories` have the serving version's digest too, and `deploy` goes by that. It adds about 75 bytes to a report for each model.

**The test.** `test_nor_do_other_weights_under_the_serving_versions_name` in `tests/test_lost_stores.py` failed before.

**The attack.** After a wipe, an independent check could deploy the same ONNX file again, unless 0.2 had first deployed it ([1136](1136-a-missing-bundle-hid-a-canary.md)).
