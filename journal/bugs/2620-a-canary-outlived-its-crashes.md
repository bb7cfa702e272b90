# 2620. A canary was promoted once the backends that it crashed were back

**Found by** the expected failure of [2442](2442-a-canary-crashed-some-backends.md). A canary cost three backends ten crashes, the old version none, and `promote` succeeded.

**Cause.** A canary was judged by what its clients missed. A lost job is answered elsewhere, so they missed nothing.

| Rule | Why not, or why |
|---|---|
| A request with a lost job is a miss | A busy backend takes jobs of both versions with it. With eight lanes and a tenth of the traffic, a guilty canary loses only 2.4 times the old version's share, and 1.5 is tolerated. A hang is reported long after its request has ended. |
| Three losses under its jobs | One rack that fails would condemn a sound canary, and no rollout would end behind a gateway that says 502 now and then. |
| **Was it there more often than by chance?** | Chosen. The first two were rejected on paper. |

**Fix.** A server counts each loss of its backend once, and notes whether a job of the canary was in it, and how often one had been of late. For a hang, only the first job to time out counts, since others pile up behind it. The rollout sums the servers' counts into the odds that the canary causes nine losses in ten. A loss without it divides those by ten, and one with it multiplies them by 1.9 at most. At 200 the canary is rolled back. A hold of 10 s seldom has room for nine restarts, so at over 2 a promotion waits for up to a minute.

The counts are a new field of a server's report, which release 0.4 passes over.

**Tests.** `test_a_canary_is_not_promoted_though_the_backends_that_it_crashed_are_back`, which was the expected failure, and the next, in which backends crash under both versions. Those in `backend_losses.rs` and `backend/trials.rs` have the counting.

**Cost.** Two short turns at a lock for each call to a backend, and nothing without one. Two losses by chance can delay a promotion by a minute. A sound canary is rolled back if nine backends die at once while all hold rows of one request to it.

**Left,** with an expected failure. A canary that nearly always has a job in every backend cannot be told from another cause by one trial's counts. Nor is one condemned that crashes under nine in all. Servers of release 0.4 count nothing.
