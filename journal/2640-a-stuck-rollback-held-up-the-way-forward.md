# 2640. A stuck rollback held up the way forward

**Found by** an independent test of [2465](2465-three-ways-to-undo-a-withdrawal.md), as a lead. Release 0.4 did not have it.

**How it showed.** Version 2 was bad, and the servers could not read version 1. After `rollback --detach`, `start 3 --hold-s 0` was still waiting a minute later, with version 2 serving. It would have waited for the rollback's 300 s. If the rollback stopped, the start failed, and advised the flag that it had been given.

**Cause.** Since 2465, every start sees a way back through, and fails with it. That is right for a canary, which would leave the bad version most of the traffic. A start with no canary is another way to be rid of that version.

**Fix.** Such a start goes on if the way back stops. It waits 20 s at most for one to load, and then takes its place in the transaction that stores the order. So a start that is refused abandons nothing, and a later rollback is left alone. A way back that an `undeploy` waits for never gives way.

**Test.** `test_it_goes_ahead_if_the_rollback_cannot_load`. Both cases failed before.

**Cost.** Once it has taken that place, the next rollback returns to the bad version, as in release 0.4. The command says so. `--detach` still waits, for up to 20 s.
