# 2440. A kept lane outlasted a deadline

**Found by** a check of [2351](2351-long-jobs-were-stopped-for-ever.md) on a server of one lane. One quick query stopped a background job of 150 ms. With a deadline of 2.5 such jobs, it was then refused four times in four, on an idle server.

**Cause.** The last lane, which was the only one, was kept from it for a whole job's time.

**Fix.** It is not kept from background work that cannot wait that long. All four were then answered.

**What failed.** Sparing patient queries too made quick ones miss in `neighbours.rs`, and so did not help: they turn live in time anyway. Sparing work with twice that slack kept jobs of seconds from ending.

**Test.** `a_lane_is_kept_from_a_stopped_job_only_if_that_can_wait`.

**Cost.** None that the simulations show. Work that can just wait starts with little to spare.
