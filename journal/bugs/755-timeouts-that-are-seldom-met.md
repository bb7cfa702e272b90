# 755. Timeouts that are seldom met roll back a sound canary

**How it showed.** On an idle real server, both versions took 30 ms at the median, and clients allowed 28. The canary had all the traffic, answered 54 of 200, and was rolled back for 118 doubtful misses. With 24, 33, 34 and 40 ms it was promoted.

**The cause.** An old version that is too slow twice running may have lost its cores to the canary, so [such a miss is doubtful](683-a-canary-whose-misses-were-all-excused.md) if its best time would have done. With no traffic it has no counts of its own to compare.

**What was tried.** A frontend counted how often each version was in time for requests that are alike. It excused such a miss if the canary met that `timeout` one time in ten or more, and the old version not clearly more often.

**The attack.** That promoted a canary which had missed five requests in six, so it was undone ([890](890-a-canary-that-missed-in-bursts-was-promoted.md)). The bug is open.

**The test.** `test_a_timeout_that_both_versions_seldom_meet_does_not_condemn_the_canary` in `tests/test_canaries.py` is expected to fail. It widens the band by timing the old version on a quicker server first.
