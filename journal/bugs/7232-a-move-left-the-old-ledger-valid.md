# 7232. A move left the old ledger valid, with no word

**Found by** an independent test of the operator's tools at `ed0c19fc`.

**How it showed.** The bundle store was copied, and the move was made from a machine that had only the copy. An old disk of etcd then led nodes to the first ledger, and an undeployed version served.

**Cause.** Only commands forwarded the ledger that was left, and they failed in silence.

**Fix, in part.** The first frontend tries too, every 10 s, and `sync` warns until somebody has succeeded. A restore no longer forgets the place.

**Test.** `test_a_frontend_tells_the_bundle_store_that_a_move_could_not_reach`.

**Left.** If nobody can write to the old place, it and an old disk are just as they were before the move, and nothing can tell a new node. That has an expected failure. To refuse such a move would stop every move from a place that is gone. A second move or a wipe forgets the first place.
