# 238. `helm rollback` during a canary promoted it

**How it showed.** The Job's `rollout start 1` was refused, since 2 was rolling out, and the frontends went on to promote 2.

**The cause.** No `start` could end another version's rollout.

**The fix.** To start the version that served before the rollout abandons it. For any other version the chart passes the new `--replace`, which abandons it first.

**The test.** `test_the_job_has_the_last_word_over_a_canary` in `tests/test_helm.py`. On `8b21706` it fails for want of the flag. A review's reproduction no longer shows the bug.

**The attack.** An independent attempt raced ten pairs of `promote`, `rollback`, `canary` and `start` on real processes, and read the rest. It found the bugs of journals 404 and 405.
