# 5416. `survey` counted replaced servers twice

**Found by.** An independent trial as a new user at db498c4a.

**How it showed.** Six pods that were each replaced once were reported as twelve, with half of the load and of the stalls.

**The cause.** Every address counted as a server for the whole log.

**The fix.** An address is a server only during its spells of requests. The fleet's size is the number that the median request found, and stalls are a share of those spells. The most at once would count a rolling update's spare pod.

**The test.** `a_server_that_takes_anothers_place_is_not_one_more`.
