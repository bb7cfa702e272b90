# 6404. A rollback went by a disk from before a restore

**Found by** the author of [5253](5253-a-rollback-went-by-an-overruled-record.md), who left it open.

**How it showed.** A fleet was restored, and version 1 was undeployed. etcd then came back with its disk from before the restore, and `rollout rollback` brought version 1 back.

**Cause.** 5253 refused a withdrawal on a record that lacks orders, but made an exception for a cluster that had once owned the ledger. That may be a live fleet whose orders a spare has taken. It may as well be an old disk.

**Fix.** The exception is gone. We did not allow just those withdrawals whose outcome both sides know, since an operator who means to go back from 3 to 2 would still get from 2 to 1.

**Test.** `test_heirs.py::test_no_rollback_goes_by_a_disk_from_before_a_restore`.

**Cost.** A live fleet whose orders a spare has taken must run `sync --restored` before a withdrawal.

**Left.** If the bundle store is down too, nothing shows that the record is old, and a withdrawal must not wait for it.
