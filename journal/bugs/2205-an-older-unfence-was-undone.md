# 2205. Release 0.4's `unfence` was confirmed, and then undone

**Found by** an independent test of the operator's tools at 952d516f. The repaired machine got no jobs.

**Cause.** That command notes its lift in the list of fences. Since [2008](2008-any-node-could-fence-or-lift.md), frontends believe only a key that needs an administrator's rights.

**Fix.** A frontend tries to copy such a lift to that key. Where the store has no roles it succeeds, and it had those rights anyway.

**Test.** `test_the_previous_release_can_lift_a_fence`.

**Cost.** None: it is one write for each such lift.

**Left.** In a secured fleet, that lift cannot be told from one that a frontend's key forged, so use this release's `unfence` there.
