# 1111. An open bug hid by chance

**How it showed.** We found it in our own runs. `test_a_timeout_that_both_versions_seldom_meet_does_not_condemn_the_canary` is expected to fail, and passed once in 40 runs, which fails the suite.

**The cause.** By our reading, [that bug](755-timeouts-that-are-seldom-met.md) needs a few retrials to miss, and their times are drawn at random. Now and then too few do, and the canary stays.

**The fix.** The test runs the same rollout four times, and each must be promoted. So it is stricter than it was. The bug is still open.

**The test.** That one.
