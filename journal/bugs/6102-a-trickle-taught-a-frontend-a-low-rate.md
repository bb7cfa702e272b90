# 6102. A trickle taught a frontend a low rate

**Found by** logging every trip in a run with lost packets ([6100](../6100-lost-packets.md)).

**How it showed.** The network and the callers nearly stood still for 80 ms. For the 600 ms that the run still lasted, two frontends of six sent about half of their usual jobs, and refused the rest for the `network`, while their trips took 2 to 5 ms.

**Cause.** A few late jobs, far apart, looked like a queue on a slow link. That rate stood until its trips were forgotten, since only a single job that beat it by 60 ms could disprove it.

**Fix.** The rate is at least that of any stretch from the last queue to the latest trip, with 8 ms added to its time. [3832](../3832-pacing-a-full-link.md) tried the quickest of all stretches, which a new cap contradicts. The stretches since the last queue cannot come from before the cap.

**Test.** `a_rate_from_a_brief_trickle_soon_stops_holding_jobs_back` had 338 jobs held back, and now has 36. The pause was not repeated on real processes.
