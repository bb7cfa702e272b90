# 5254. The fences stayed behind when the ledger moved or got a new id

**Found by** an independent test of restores at 49754370.

**How it showed.** After a move of the bundle store and a wipe, or after a restore at other addresses, a fenced server gave wrong answers that were marked exact.

**Cause.** The fences' copy is named by the ledger's place and id, and neither change took it along.

**Fix.** A move writes the copy in the new place. `sync --restored` reads the old copy into etcd before it draws an id.

**Tests.** Two in `tests/test_heirs.py`.

**Cost.** One more small read or write in each of the two commands.

**What is left.** If the old copy cannot be read, a restore at other addresses has only the backup's fences, and does not say so.
