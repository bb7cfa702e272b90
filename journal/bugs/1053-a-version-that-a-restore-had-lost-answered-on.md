# 1053. A version that a restore had lost answered after `undeploy`

**How it showed.** An independent check of the operator's commands found it. Version 2 served, the nodes were cut off, and etcd was restored to before version 2.
`undeploy fashion --force` exited 0, and all of 20 queries were still answered by version 2.

**The cause.** A server counted as having let go once it offered none of the model's bundles that the store knew of.

**The fix.** It must also offer no bundle that the store does not know under any model. The command then fails and names the nodes, until they reach the store or are stopped.
Such a bundle is not recalled, since it may be that of another model which the store has lost, and which must serve on.

The cost: if another fleet's server has taken a dead one's address and will talk to us, the dead one stays in doubt, and `--forget-absent` fails. Its error names the key to delete.

**The test.** `test_no_undeploy_is_confirmed_while_a_version_that_the_store_has_lost_answers` in `tests/test_lost_stores.py` failed before. The test after it guards what worked with several models.

**The attack.** On a secured fleet that an independent check restored from a backup, `undeploy` failed while the lost version still answered.
