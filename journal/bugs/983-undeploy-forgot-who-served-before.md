# 983. `undeploy` forgot which version had served before

**How it showed.** In [the audit](980-the-promises-checked-a-third-time.md), version 11 had replaced 10. `undeploy fashion/11 --force` began to move back to 10, and was rolled back because a backend misbehaved.
The same command then gave the traffic to 9. After a bad canary it could as well have picked that canary.

**The cause.** Only the latest rollout's outcome said which version had served before, and a rollout that was rolled back replaced it. The last version by name was left.

**The fix.** A model's record keeps the versions that rollouts have replaced, latest first. That is a new field, `earlier`. If an older release rewrites the record it drops the field, and the choice is as it was.

**The test.** `a_rollout_that_is_rolled_back_does_not_change_who_takes_over` in `crates/fleet/src/rollout/tests.rs`. Without the fix it got the canary that was turned down.

**The attack.** On a real server and frontend, with the stored copy of 10 damaged and then mended, the second `undeploy` went to 9 before the fix. It now goes to 10, and the next one to 9.
The right version also took over after two canaries that were rolled back, after a finished rollout was undone, and with no servers. Before the fix, each of those chose a version that had been turned down.
A predecessor that was undeployed and deployed again no longer counts as one. Release 0.2 and `8b21706` read the new record. When they undeploy a predecessor they drop the whole list, so it never names a version that has gone.
But a canary that was turned down could then take over, as it could if no predecessor was left. [1005](1005-an-older-release-drops-who-served-before.md) mends both.
