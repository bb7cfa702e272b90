# 755. Timeouts that are seldom met roll back a sound canary

**How it showed.** On an idle real server, both versions took 30 ms at the median, and clients allowed 28. The canary had all the traffic, answered 54 of 200, and was rolled back for 118 doubtful misses. With 24, 33, 34 and 40 ms it was promoted.

**The cause.** An old version that is too slow twice running may have lost its cores to the canary, so [such a miss is doubtful](683-a-canary-whose-misses-were-all-excused.md) if its best time would have done. With no traffic it has no counts of its own to compare.

**The fix.** **None,** and none was built. To excuse those misses would promote a canary that takes the cores, which is worse than to keep the old version. `--keep-if-worse` avoids it.

**The test.** None. It takes over two doubtful misses for each answer, which only a narrow band of timeouts gives. A test that we wrote to fail passed when we ran it, so we did not keep it.
