# 402. One frontend's lost run condemned a canary

**How it showed.** In a numerical model of the counts, not on real processes: 100 frontends at 100 requests a second, where both versions miss alike, in bursts of about ten. With k of 16, some
frontend condemned the canary in 6 of 40 rollouts at 0.2% of misses, and in 30 of 40 at 2%. With k of 8 it was 1 of 40 at 2%, and with 2 or 4 none. The sum never did.

**The cause.** The margin for chance allows for bunches of four, but a canary gets runs of k. Since journal 255 one frontend's verdict is enough, so a large fleet has many chances.

**The fix.** One frontend's verdict allows for bunches of k, and the model then rolled none back. The sum's margin is as it was. With k of 16, a frontend that cannot write to the store stops a failing canary about four times later.

**The test.** `one_lost_run_on_one_frontend_is_no_verdict_however_long_the_runs` in `crates/fleet/src/rollout/tests.rs`. It failed without the fix.

**The attack.** On real processes, four frontends served a sound canary for 20 s while one or all of three servers froze every 2 s. It was promoted. Its k was 4.
