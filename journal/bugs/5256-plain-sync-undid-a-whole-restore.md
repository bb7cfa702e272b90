# 5256. Plain `sync` undid a restore of both stores

**Found by** an independent test of restores at 49754370.

**How it showed.** etcd and the bundle store were both restored, so there was no ledger. Plain `sync` began one. Running nodes then put their later orders back, for a version whose files were gone.

**Cause.** A missing ledger was begun anew for any cluster of etcd.

**Fix.** If etcd's last order was given on another cluster, `sync` fails and names `--restored`.

**Test.** `test_heirs.py::test_plain_sync_begins_no_ledger_for_a_restored_backup`.

**Cost.** A fleet that moved by `sync --from`, and loses its ledger before its next order, needs `--restored` too.
