# 5201. Trying a backup on a spare etcd took the live fleet back to it

**Found by** an independent test of the operator's tools at db498c4a.

| How it showed | Cause | Fix |
|---|---|---|
| After `sync` on a spare, the live fleet lost four orders, and a withdrawn version served | Both etcds wrote one ledger, and the spare's state became its latest order | A ledger belongs to one cluster. A spare is refused, or gets a store id and a file of its own, so its servers are strangers to the live frontends too. |
| A backup that was taken after a refill could not be restored | etcd still said that it was being refilled, so every later order counted as lost | Only `sync --restored` decides that |
| Running nodes served a model that the backup did not have | They drop only what is marked as undeployed | A restore marks it, and nodes drop whatever has no record when they hear of one |
| A restore that reused its token was silently undone | It looks like an old disk | It is followed if it is said before a repair, and `sync --restored` fails if it is too late |

[5210](../5210-a-restore-is-said.md) has the design and its cost.

**Tests.** `tests/test_ledger_homes.py`. The tests that restore now say so, and so does the audit.

**The check's scripts.** Two of them restore with plain `sync`, which is now refused. Copies that differ only by `--restored` passed. The one with the spare passed as it was, and with that flag.
