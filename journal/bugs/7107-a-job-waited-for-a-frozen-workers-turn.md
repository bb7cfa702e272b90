# 7107. A job waited for a frozen worker's turn at memory

**Found by** an earlier review of the limits, which left an expected failure.

**How it showed.** Under a memory limit, a job with ten large tensors waited 5 s behind a frozen worker.

**Cause.** Workers took turns under a lock to ask for room and take it, and a slow holder cannot be told from a frozen one.

**Fix.** There is no lock. A worker takes a tensor's pages 2 MiB at a time, and asks before each piece whether the rest fits. Workers that count on the same room can then pass it by one piece each, which the margin covers.

**Test.** `test_a_job_with_large_tensors_does_not_wait_for_a_frozen_workers_turn` is now a plain test.

**Cost.** Three reads of the cgroup's files for each 2 MiB that a job takes beyond what is usual. Two jobs that fit only one at a time may now both be ended.
