# 239. `rollback` did nothing after a fix had failed

**How it showed.** Version 2 was bad, and the rollout of 3 stopped by itself. `rollout rollback` printed "rolled back" and exited 0, and 2 served on.

**The cause.** Any rollout that had ended by rolling back made the order pass for a repeat.

**The fix.** Only an operator's own rollback does. Otherwise the order may mean the rollout that has just stopped or the one before, so if the model has a third version it is refused,
and names the `rollout start` that would leave the serving one. A repeat says that it changed nothing.

**The test.** `test_a_rollback_after_a_fix_that_failed_is_not_said_to_be_done` in `tests/test_withdrawals.py`. It fails on `8b21706`. A review's reproduction no longer shows the bug.

**The attack.** An independent attempt found another way for `rollback` to be accepted and do nothing, which journal 403 mends.
