# 755. Timeouts that are seldom met roll back a sound canary

**How it showed.** On an idle real server, both versions took 30 ms at the median, and clients allowed 28. The canary had all the traffic, answered 54 of 200, and was rolled back for 118 doubtful misses. With 24, 33, 34 and 40 ms it was promoted.

**The cause.** An old version that is too slow twice running may have lost its cores to the canary, so [such a miss is doubtful](683-a-canary-whose-misses-were-all-excused.md) if its best time would have done. With no traffic it has no counts of its own to compare.

**The fix.** A frontend counts how often each version is in time for requests that are alike: the canary on all of them, and the old version on its retrials. Such a miss is excused if the canary meets that `timeout` one time in ten or more, and the old version not clearly more often.

The cost is a lock and a lookup for each request of a canary. And one that takes the cores is now promoted if it still answers a tenth of such requests, where it needed a third. That holds only while the old version does no better beside it, and has under twice the time that it needs. Below a tenth, a sound canary is still rolled back.

**The test.** `test_a_timeout_that_both_versions_seldom_meet_does_not_condemn_the_canary` in `tests/test_canaries.py` failed before. It widens the band by timing the old version on a quicker server first. `retrial.rs` has a test of the rule.
