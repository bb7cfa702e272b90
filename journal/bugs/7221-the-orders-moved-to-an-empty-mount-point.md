# 7221. The orders moved to an empty mount point

**Found by** an independent test of the operator's tools at `ed0c19fc`.

**How it showed.** The last version left the ledger's bundle store, on a machine that had not mounted the other one. The ledger went to that machine's own disk, and a wipe of etcd lost every order.

**Cause.** `follow_bundles` began a ledger without the check that every other beginning has.

**Fix.** The new place must show one of its bundles. Otherwise the orders stay, and the command says so.

**Test.** `test_the_orders_do_not_follow_the_bundles_into_an_empty_mount_point`.

**Cost.** One look at the new place.
