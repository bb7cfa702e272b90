# 2640. A stuck rollback held up the way forward

**Found by** an independent test of [2465](2465-three-ways-to-undo-a-withdrawal.md), as a lead. Release 0.4 did not have it.

**How it showed.** Version 2 was bad, and the servers could not read version 1. After `rollback --detach`, `start 3 --hold-s 0` was still waiting a minute later, with version 2 serving. It would have waited for the rollback's 300 s. If the rollback stopped, the start failed, and advised the flag that it had been given.

**Cause.** Since 2465, every start sees a way back through, and fails with it. That is right for a canary, which would leave the bad version most of the traffic. A start with no canary is another way to be rid of that version.

**Fix.** Such a start goes on if the way back stops.

**What failed.** We also let it take the place of a way back that had not loaded after 20 s. An independent test made version 1 take 25 s to load, and version 3 fail. The confirmed rollback was then lost, and version 2 gave 50 of 50 answers for good, with `status --check` passing. That is worse than a wait, so we undid it. A safe fix needs a record that holds both orders.

**Tests.** `test_it_goes_ahead_if_the_rollback_cannot_load` failed before. The wait has an expected failure, and the manual says how to give up a rollback that is stuck.

**Cost.** None.
