# 526. `undeploy` moved traffic to a version that it had not checked

**How it showed.** During a rollback, `undeploy --force` gave the traffic to a version that `8b21706` had deployed, and that took no photos.

**The cause.** It read the manifest of the version that was being rolled back. Once that had ended, another was the successor.

**The fix.** It decides afresh after the rollback.

**The test.** `test_undeploy_checks_the_version_that_takes_over_once_a_rollback_has_ended` in `tests/test_withdrawals.py`. It failed before.

**The attack.** On real processes, `undeploy --force` ran during a canary, a rollback and an abandoned rollout, and after the version before had been undeployed. The versions were deployed by this release or by `8b21706`. It never gave the traffic to the version that took no photos.
