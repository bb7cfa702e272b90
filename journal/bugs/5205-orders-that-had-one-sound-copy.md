# 5205. Orders that had one sound copy

**Found by** independent tests of the operator's tools and of the known issues, at db498c4a.

| How it showed | Cause | Fix |
|---|---|---|
| One flipped bit in etcd, and the repair that `status` advised, freed versions' names | A damaged model had no state to compare, so it lacked no order, and the next one replaced the ledger's | A damaged value is a lost order, and is mended from the ledger. An order that is given on it meanwhile is merged with the ledger's. |
| A rollback by 0.5's command was lost with an old disk, though upgraded servers had seen it | Only the first frontend recorded such orders, and frontends are upgraded last | Each server records one within about 2 s, if it can write to the bundle store |
| On an S3 with no conditional writes, one command's write could drop another's confirmed order | Nothing looked afterwards | A writer looks at etcd after its write, and records everything again if another order came meanwhile |

**Tests.** `test_a_damaged_value_is_mended_from_the_ledger_and_frees_no_name`, and two in `tests/test_orders_under_faults.py`.

**Cost.** One more read of etcd for each order. While an older release's commands are in use, each upgraded server reads the ledger once for each of their orders.

**What is left.** 0.5's command confirms before anybody could record its order. On such an S3, a command that is killed just after its write leaves the other's order in etcd alone until the next one.
