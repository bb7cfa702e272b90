# 7222. A trial of a backup from before a move took the live orders

**Found by** an independent test of the operator's tools at `ed0c19fc`.

**How it showed.** The backup's bundle store had been deleted since. A `deploy` on the spare etcd to the live one overwrote the live ledger.

**Cause.** A restore that found no ledger kept the store's id, and claimed its ledger wherever that might be.

**Fix.** It draws a new id, as it does whenever it is not known to stand where the first etcd stood. It keeps the id only on the cluster that gave the last order.

**Test.** `test_a_trial_of_a_backup_from_before_a_move_leaves_the_live_orders_alone`.

**Cost.** A real restore that has lost the file of orders gets a new id too.
