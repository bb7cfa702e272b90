# 526. `undeploy` moved traffic to a version that it had not checked

**How it showed.** During a rollback, `undeploy --force` gave the traffic to a version that `8b21706` had deployed, and that took no photos.

**The cause.** It read the manifest of the version that was being rolled back. Once that had ended, another was the successor.

**The fix.** It decides afresh after the rollback.

**The test.** `test_undeploy_checks_the_version_that_takes_over_once_a_rollback_has_ended` in `tests/test_withdrawals.py`. It failed before.
