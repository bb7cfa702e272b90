# 2621. A backend's hang was waited out three times

**Found by** a lead from an independent test of [2431](2431-a-crashed-backend-was-an-outage.md). When all backends hung, every query was refused for 10 to 15 s, though the servers' CPUs could answer.

**Cause.** The CPU stood in only once a probe had timed out. A probe needs a lane, so it first waited for a query's timeout. The next query waited for that lane, and then for a probe of its own.

**Fix.** If any call times out, and the backend has answered none since that one began, the CPU takes the jobs until the backend answers again. So it does those that were waiting for a lane just then. One input that hangs beside others that are answered changes nothing.

These are three servers with the default timeout of 5 s, at 20 queries a second with 200 ms each, one run each.

| Lanes | Refused for, before | Now |
|--:|--:|--:|
| 1 | 15.1 s | 5.1 s |
| 2 | 10.0 s | 4.9 s |
| 4 | 5.2 s | 4.9 s |

**Test.** `test_the_cpu_answers_once_one_job_has_timed_out_in_a_backend_that_hangs`.

**Cost.** Three more turns at an idle lock for each job of a backend.

**Left.** The first timeout is the operator's word on how long a sound backend may take, so it stays. A backend that hangs for one model and answers for another is still found by that model's probe.
