# 7229. Running nodes followed the disk from before a restore

**Found by** an independent test of the operator's tools at `ed0c19fc`.

**How it showed.** A restore drew a new id, and later orders were given. etcd was then started on its former disk, and the running nodes went back to that store's version.

**Cause.** A node followed any store that it had once had, since only a restore was thought to bring one back.

**Fix.** It declines a store that it left by a restore, until that has a later restore, claim or order to follow it.

**Test.** `test_running_nodes_do_not_go_back_to_the_disk_from_before_a_restore`.

**Left.** A node that starts then follows the old disk. Its ledger is sound, and the restore looks like a trial on a spare etcd. A running node also takes up a model that was undeployed after the restore.
