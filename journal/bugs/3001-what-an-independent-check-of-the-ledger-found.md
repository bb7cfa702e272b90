# 3001. What an independent check of the ledger found

**Found by** an independent check of [3000](../3000-orders-in-the-bundle-store.md) at 84eb2dad, with scripted and random faults. Our own random runs had lost nothing, because they had no restore, no damage and no slow bundle store.

| How it showed | Cause | Fix |
|---|---|---|
| The disk from before a restore undid the orders given since | Any other cluster id passed for a restore | Each order lists the clusters that the store has been on. A restore is one that it does not list. |
| So did a disk from just after a restore | The count of restores was inferred from Raft's log, and faded as that grew | A change of cluster counts for good, and the list keeps the highest count seen on each |
| A ledger that was cut short let a rolled-back version serve | It was read as empty, and written afresh | It has a checksum, and damage is an outage that names itself |
| One changed digit was blamed on another admin token | Only the signature showed it | The same checksum |
| A rollback took 5.1 s to act on a slow S3, and never did if that hung at the wrong moment | It made several calls first, and only the first had a short limit | It makes one read of at most 2 s, and records afterwards. With S3 hung, the last answer of the bad version came after 2.0 s. |
| After a wipe, a deploy by release 0.5 hid the old orders | `sync` began a second ledger | No store begins one over another's of the same name |
| So did a deploy to an etcd with a new token | It only warned, with advice that could no longer be followed | The same rule |
| With the bundle store down too, running nodes followed the disk from before a restore | Only the ledger had the list of clusters | A node also keeps those that it has been on |
| After two restores, the disk from between them undid a rollback | The recipe copied the backup's ledger over the newer one, which then forgot a cluster | The recipe copies only the bundles. For scripts that keep the old one, each cluster's own file is signed and dated, and survives such a copy. A cluster on which no command ran, and no node could write, is known to running nodes alone. |

The check proposed to drop the inference from Raft's log, and call only a new cluster id a restore. That is simpler, but release 0.5's recipe has no token, and such restores would then bring the later orders back every time.

**Tests.** `test_the_disk_from_before_a_restore_does_not_pass_for_another_restore`, `a_restore_under_a_new_token_counts_once_however_long_ago_it_was`, and in `tests/test_lost_orders.py` those on a damaged ledger, a wiped etcd and a rollback that waits for no write.
