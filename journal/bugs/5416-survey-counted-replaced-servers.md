# 5416. `survey` counted replaced servers twice

**Found by.** An independent trial as a new user at db498c4a.

**How it showed.** Six pods that were each replaced once were reported as twelve, with half of the load and of the stalls.

**The cause.** Every address counted as a server for the whole log.

**The fix.** An address is a server only during its spells of requests. The fleet's size is the number that the median request found at the busiest time, and stalls are a share of those spells. Our first fix took the median of the whole log, and an independent test showed that it played an autoscaled fleet's peak on its fewest servers. The most at once would count a rolling update's spare pod.

**The test.** `a_server_that_takes_anothers_place_is_not_one_more`.
