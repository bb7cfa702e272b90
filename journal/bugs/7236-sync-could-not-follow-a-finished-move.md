# 7236. `sync` could not follow a finished move

**Found by** an independent test of the operator's tools at `ed0c19fc`.

**How it showed.** etcd came back with a disk from before a move, and the old bundle store was deleted. `sync --bundle-store NEW` failed, and only `--restored` passed, which undid the later orders.

**Cause.** The place that etcd named always won over the flag.

**Fix.** If that place is out of reach and the named one has this store's ledger, `sync` goes there, as `deploy` did.

**Test.** `test_sync_finds_the_orders_after_a_move_that_an_old_disk_knows_nothing_of`.
