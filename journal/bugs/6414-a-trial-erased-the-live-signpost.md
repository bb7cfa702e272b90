# 6414. A trial erased the live fleet's signpost

**Found by** an independent test of [6400](6400-a-second-bundle-store-began-a-new-fleet.md).

**How it showed.** A backup was tried on a spare etcd, whose ledger then moved to the live fleet's second bundle store. The trial's file was deleted, and the live etcd was wiped. A deploy to that bundle store began a new fleet.

**Cause.** A ledger that moved in cleared the signpost there, whoever had left it.

**Fix.** No command clears one. It is read only where no orders are found, so it does no harm beside a ledger.

| Not chosen | Why |
|---|---|
| Let only its writer clear it | A trial that moves twice rewrites it first, and is then its writer. |

**Test.** `test_a_trial_that_moves_to_the_second_bundle_store_leaves_its_signpost`.

**Cost.** To start afresh in a place that the ledger moved to, the signpost must be deleted too. The error names it.

**Left.** A trial that moves to a third place points the signpost there. A deploy after a wipe still stops, but its hint names the wrong place.
