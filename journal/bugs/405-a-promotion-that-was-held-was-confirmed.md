# 405. A promotion that was held was confirmed

**How it showed.** `rollout promote` and `rollout canary 0.5` ran at once. Both exited 0, and the canary stayed at a half, which neither order of the two would give.

**The cause.** Every order took a held canary for its own success. So did `rollback`, and the chart's `start --replace`.

**The fix.** Those three fail if their rollout ends up held, and say how to go on.

**The test.** `test_an_order_to_promote_fails_if_the_canary_is_held_after_all` in `tests/test_withdrawals.py`. Both cases failed without the fix.

**The attack.** On real processes, nine pairs of orders were raced, and each that exited 0 said how the rollout had really ended.
