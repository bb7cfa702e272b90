# 5202. A missing ledger passed for an empty one

**Found by** independent tests of the operator's tools and of other vendors' stores, at db498c4a.

| How it showed | Cause | Fix |
|---|---|---|
| An `undeploy` was confirmed into an empty mount point, and a wipe brought the model back | A missing file was new if no bundle was expected there | If etcd names a ledger, a missing one is an outage. Only `sync` or `deploy --refill` begins another. |
| Nodes that S3 refused the file served a withdrawn version | It was new if any bundle could be read | The same rule, so they wait and say why |
| A `deploy` elsewhere left stale orders in a bundle store that was briefly out of reach | It took the ledger for lost, and dropped its failure to leave a note there | That takes `--refill`. etcd remembers the old place until the note is written. |
| No node could start once an unused bundle store was deleted | Only `deploy` moved the ledger | It follows any order that takes the last version out of its place |
| The advice to delete `orders.prod.*` also deleted the fleet `prod.eu`'s | A name may have a dot | The guide names the one file, and such a deletion is now an outage that names itself |

**Tests.** `tests/test_ledger_homes.py`.

**Cost.** A node that may read the bundles but not the orders no longer starts once etcd has had an election. [5210](../5210-a-restore-is-said.md) has the rest.
