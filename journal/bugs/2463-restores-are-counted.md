# 2463. An etcd that was once restored hid a loss

**Found by** an independent test of the operator's tools at e63038ca.

**How it showed.** etcd was restored, and later came back with an old disk. Running nodes returned to a version that had been rolled back. In the other direction, a second restore passed for a loss.

**Cause.** Nodes knew only whether etcd had ever been restored. After the first time they went by its term, which an old disk lowers too.

**Fix.** Each order records etcd's revision, its log's index and a count of restores. The revision gains on the index only through a restore, so a reader compares them with those of the last order that the store has. Where etcd hides its index from us, a term below that order's shows a restore too. An order was undone only if the count has risen above its own.

**Tests.** `test_a_loss_is_seen_in_an_etcd_that_was_once_restored` and `test_a_second_restore_does_not_pass_for_one`. Both failed before.

**Cost.** Three more numbers in each order. Every reading parses each model's order once more.

**What cannot be mended.** Restoring one backup twice, with one cluster token, gives the same data folder as keeping a copy from just after the first restore. If etcd then holds a second election, nodes take it for an old disk, which loses nothing, and `status` says what to run. Any other backup that has no order from after the first restore is taken likewise. If some nodes saw that restore and others did not, they then differ until the operator acts. So is any restore whose term has caught up with the backup's last order, if etcd hides its index.
