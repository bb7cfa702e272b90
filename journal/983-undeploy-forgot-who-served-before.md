# 983. `undeploy` forgot which version had served before

**How it showed.** In the audit, version 11 had replaced 10. `undeploy fashion/11 --force` began to move back to 10, and was rolled back because a backend misbehaved.
The same command then gave the traffic to 9. After a bad canary it could as well have picked that canary.

**The cause.** Only the latest rollout's outcome said which version had served before, and a rollout that was rolled back replaced it. The last version by name was left.

**The fix.** A model's record keeps the versions that rollouts have replaced, latest first. That is a new field, `earlier`. If an older release rewrites the record it drops the field, and the choice is as it was.

**The test.** `a_rollout_that_is_rolled_back_does_not_change_who_takes_over` in `crates/fleet/src/rollout/tests.rs`. Without the fix it got the canary that was turned down.
