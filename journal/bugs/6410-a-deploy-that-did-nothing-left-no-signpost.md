# 6410. A deploy that did nothing left no signpost

**Found by** an independent test of [6400](6400-a-second-bundle-store-began-a-new-fleet.md).

**How it showed.** `deploy --if-new` named a second bundle store, and left the model alone. After a wipe of etcd, the same command began a new fleet with that version only. This was the very case of the expected failure that 6400 removed. We had put an easier test in its place, which was wrong of us.

**Cause.** Only an upload wrote the signpost.

**Fix.** A deploy that leaves the model alone writes it too, and makes the folder if need be. If it cannot, it warns and still succeeds, since tools run it at every start.

**Test.** `test_a_deploy_to_a_second_bundle_store_finds_the_orders_after_a_wipe`, which has its original steps and check again. The easier test stays too.
