# 5253. A rollback went by a record that the ledger overruled

**Found by** an independent test of restores at 49754370.

**How it showed.** etcd was replaced from a backup, and nobody had said `sync --restored`, so nodes kept to the ledger. `rollout rollback` went back from the backup's serving version, to one that had been undeployed since.

**Cause.** A withdrawal went on after any trouble with the ledger, even when it had read there that etcd's record was out of date.

**Fix.** It is refused for a model on which nodes follow the ledger, and the message names `sync`. A cluster that once had the ledger still takes withdrawals, since it may be a live fleet whose orders a spare has taken over.

**Test.** `test_heirs.py::test_no_rollback_goes_by_a_record_that_the_ledger_overrules`.

**Cost.** In that state a withdrawal takes one command more. An outage of the bundle store still holds up none.

**What is left.** On a disk from before a restore, or while the bundle store is down too, a withdrawal still goes by etcd's record.
