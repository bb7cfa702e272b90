# 6400. After a wipe, a deploy to a second bundle store began a new fleet

**Found by** an independent test of restores, and left open in [5252](5252-an-empty-etcd-took-the-wrong-orders.md). The second case below came from looking for the same mistake elsewhere.

**How it showed.** A fleet had its orders in one bundle store, and a version in another. After a wipe of etcd, `deploy --if-new` to the second made that version serve, though it had been rolled back. And `sync` with a bundle store that the ledger had left brought back orders from before a restore.

**Cause.** An empty etcd judged by the one place that it was given, which need not be where the ledger is.

**Fix.** `deploy` leaves `orders.FLEET.elsewhere` in any other bundle store that it uses. `sync` and a move do so for all that have a version. An empty etcd that finds no orders but that file begins nothing, and names the place to `sync` with. If a ledger has moved, its new place must agree that it is the latest.

| Not chosen | Why |
|---|---|
| Follow the note unasked | Another fleet that shares the second store would be sent to our ledger. A note that can only stop a command needs no signature either. |
| A forwarding ledger with aliases in each store | Its aliases and its list of restores would go stale, which is the second case. |

**A wrong first try.** A move wrote the note into the empty mount point of a store that had been given up. It now checks that a place shows its bundles.

**Tests.** `test_a_deploy_to_a_second_bundle_store_begins_no_new_fleet_after_a_wipe` and the two after it, in `tests/test_heirs.py`.

**Cost.** A deploy reads one more small file. To start afresh in a second store, one more file must be deleted, which the error names.

**Left.** A place that the fleet has never used looks like a new fleet's, and only running nodes can stop a deploy there. One that only 0.6 has deployed to has no note until `sync`.
