# 2622. A frozen worker keeps the turn at memory

**Found by** reading [2434](2434-a-quick-job-outran-its-watch.md), and then shown on real processes. The model took 50 MB more for a dark image than for its probes, in about 80 ms. A worker was stopped while `/proc/locks` named it.

| Frozen | Ordinary queries | The next dark ones |
|---|--:|---|
| That worker | 2 to 4 ms | One took 1.2 s, by when its server had ended the worker. |
| Its whole server, beside another in the same cgroup | 3 ms | Three took 3.9 s, and the fourth 31 ms. |

**Cause.** A job waits up to half a second for each tensor beyond what is usual. Workers that had already run such an input were not slowed at all, so a first try showed nothing.

**Not fixed.** These were weighed and not built.

- A job could wait only once. It would still miss any ordinary deadline. And a holder that is merely slow, with a gigabyte to touch on a crowded machine, looks frozen. The job would then take all the room that the holder has counted on, and the kernel would end the container, which is worse than a late query.
- Each could declare its bytes in place of taking a turn. Pages that it has touched would then count twice, and sound jobs would be ended.

The long wait needs two servers under one limit, which the chart and the Compose file never have.

**Test.** `test_a_job_with_large_tensors_does_not_wait_for_a_frozen_workers_turn` is an expected failure.
