# 404. A refused start abandoned a rollout

**How it showed.** `rollout start 3 --replace` was refused, since version 3 took no photos, but had ended version 2's canary by then.

**The cause.** The versions were compared only after the way had been cleared.

**The fix.** They are compared first too.

**The test.** `test_a_start_that_is_refused_abandons_no_rollout` in `tests/test_withdrawals.py`. It failed without the fix.

**The attack.** On real processes, `start --replace` of an unknown version was raced with `promote` and with `canary`, and abandoned nothing.
