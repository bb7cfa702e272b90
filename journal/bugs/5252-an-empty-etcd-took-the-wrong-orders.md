# 5252. An empty etcd took the wrong fleet's orders

**Found by** an independent test of restores at 49754370. They follow from [5210](../5210-a-restore-is-said.md).

| How it showed | Cause |
|---|---|
| After a restore in place through another name of etcd, a wipe brought back the orders from before the restore | The restore drew a new store id, and left the old ledger valid. The one guard compared how addresses were spelled. |
| The same, if release 0.6 gave an order between the two | Its commands erase the addresses that the guard needs. |
| After a backup was tried, a new etcd was pointed at the spare's orders, or was told that there were none | The spare had replaced the one alias that names the latest store. |
| A node that was left on a fleet's old etcd took the ledger back when that was wiped | Any blank etcd claimed the ledger. |

**The rule.** Addresses cannot show whether a restored copy took its original's place. So nothing may rest on that guess.

**Fix.** A restore that draws a new id notes its origin in `orders.FLEET.copies`, which 0.6 does not touch. A blank etcd is not refilled unasked from a ledger that has a copy newer than its last order, unless that copy's file is gone. `sync` then lists the original and its copies, and the operator chooses. Running nodes know their store, and refill it as before. A cluster that the ledger has left for other addresses gets it back only by `--from`.

**Tests.** The first four in `tests/test_heirs.py`. The scripts that showed the first two cases take the first `--from` that is offered. There are two now, so they were run as copies that take the restored backup.

**Cost.** A live etcd that is wiped with all of its nodes needs `--from` if a trial's file was left, and no order has come since. A refill reads one more small file.

**What is left.** The list is replaced with no compare-and-swap, so of two restores in the same instant one may be missing from it. Release 0.6's own `sync` does not read it. An etcd that the fleet has left is known by how its addresses were spelled, so the same name for both clusters hides it. A second bundle store says nothing of where the ledger is, so a `deploy` to it after a wipe begins a new fleet. A forwarding file there would mend that, and was not built. An expected failure in `test_heirs.py` shows it.
