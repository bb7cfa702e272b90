# 7603. A copy of etcd's disk took the live fleet's alias

**Found by** an independent test of the fix of 7228.

**How it showed.** `sync --restored` made a copy of etcd's disk a fleet of its own. The live etcd was then wiped, got the copy's orders, and served a version that had been rolled back. Or a second copy's `undeploy` went into the live ledger.

**Cause.** One file for each cluster id says which store is there, and at which addresses. A copied disk keeps the id, so the copy wrote over that file.

**Fix.** A copy at other addresses leaves its original's file alone, and has one by its own store's id.

**Test.** `test_nor_does_one_on_a_second_copy` and `test_a_wiped_etcd_is_not_refilled_from_a_copy_of_its_disk`.

**Cost.** One more small read for each order, and up to three more on a copy.

**Left.** As in 7228.
