# 2400. Servers with no idle time were checked once in 1,000 jobs

**Found by** a review of what [2003](2003-spot-checks-were-too-few.md) had left. A fault on rare inputs gave twenty times as many wrong answers there.

**Cause.** A slow model's checks yield to queries, and only one in 1,000 jobs did not.

**Fix.** A version counts how far its checks are behind one in 50. From 100 jobs on they stop yielding while any lane is free, and from 300 regardless. They still yield where they would stop a job, or take the last lane from a quicker model. Those servers run work that yields, so the check gets its turn.

These are simulated: EfficientNet-Lite2's measured times on 20 servers of one lane, over three seeds.

| Missed, and rebuilt | 80% busy, 30 ms | 90%, 30 ms | 95%, 60 ms | 120%, 60 ms |
|---|---|---|---|---|
| Before | 0.0004%, 0.31% | 0.008%, 2.3% | 0.06%, 0.9% | 18.5%, 3.6% |
| No check yields from 100 jobs on | 0.0004%, 2.3% | 0.009%, 4.0% | 0.26%, 2.3% | |
| It waits for a free lane until 300 | 0, 1.5% | 0.004%, 3.5% | 0.25%, 2.1% | 19.7%, 3.5% |
| **And checks are not timed** | 0.0004%, 0.35% | 0.011%, 2.6% | 0.29%, 1.9% | 19.9%, 3.5% |

**A surprise.** At first each check cost about one rebuilt answer, even at 80%. No alarm watches a check, so a stall under one was recorded as the model's own time, and the plan feared that tail.

On two real servers of one core, with 120 photos a second for 20 s, that model had 1, 3 and 3 checks before, and 32, 27 and 32 after. They gave 1,848 to 1,965 exact answers before, and 1,580 to 1,866 after, on a machine too noisy to show 2%.

**Cost.** 2% of a full fleet's throughput, as in the last two columns.

**Test.** `servers_with_no_idle_time_are_checked_as_often`.

**Left.** Beside background jobs that take over a second, some checks expire in the queue, and the old one in 1,000 is all that is sure.
