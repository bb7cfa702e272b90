# 1005. An older release drops which versions served before

**How it showed.** Version 3 served after 1 and 2, and a canary of 4 had been rolled back. Release 0.2 undeployed version 2, and `undeploy fashion/3 --force` then gave the traffic to 4, not 1.
`8b21706` did the same. With a frontend of 0.2, the list was gone once the canary had been rolled back. This was what was left of [983](983-undeploy-forgot-who-served-before.md).

**The cause.** An older release drops `earlier` as it rewrites the record, and the command then guessed: it took the last version by name.

**The fix.** It never guesses. With no predecessor known, it takes the only other version, not counting the one that was rolled back last, and only if that is certainly untried. Otherwise it refuses, and names `rollout start`.
A new field, `untried`, lists what was deployed and never rolled out. An older release drops that too, which errs on the safe side. A record with no more epochs than versions has had no rollout, whoever wrote it.
A canary whose rollback has not ended is no longer the rollout's other end. With no servers, it used to take over.

Our commands also copy the predecessors to `lasting`, with the record's epoch and serving version. The copy is used only if that version still serves and fewer than three epochs have passed, since a whole rollout takes three.

The cost is one more command where several versions are untried, where only versions that were turned down are left, or where an older release has made the history uncertain.

**The test.** `tests/test_successors.py`. Its first test was the known issue. All but the last, which guards what worked, failed before.
An independent reader of 983 found the rollback that has not ended, and wrote `nor_does_one_that_is_still_rolling_back` in `crates/fleet/src/rollout/tests.rs`.
The test of 983 had expected a canary that was turned down to take over once no predecessor was left. It now expects no successor.

**The attack.** An independent check gave about 580 random orders from three releases, 111 of them forced undeploys. Each gave the traffic to the right version, or refused.
