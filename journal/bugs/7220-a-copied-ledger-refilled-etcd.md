# 7220. A ledger that was copied with the bundles refilled etcd

**Found by** an independent test of the operator's tools at `ed0c19fc`.

**How it showed.** A move began with `cp -R`, and a rollback was confirmed in the first place. After a wipe, a `deploy` to the second brought the rolled-back version back.

**Cause.** A signpost was read only where no orders were found ([6414](6414-a-trial-erased-the-live-signpost.md)).

**Fix.** A refill reads it always, and stops if the place that it names has a later ledger. If that place shows none, it stops if the signpost is later than the copy, so a signpost now has its store and its time. To forward the copy was not chosen, since the next `cp` would undo that.

**Test.** `test_a_copy_of_the_orders_that_came_with_the_bundles_refills_no_etcd`.

**Cost.** Two more reads in a refill.

**Left.** A copy that is made after the signpost is believed while the first place is out of reach.
