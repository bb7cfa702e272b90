# 2902. A wrong worker was found late on a full machine

A fault in one worker should give wrong answers for at most 4 s ([2034](2034-serving-workers-were-never-probed.md)).

- A reproduction with a flipped bit in one worker gave wrong answers for 0.7, 0 and 17 s in three trials, while other builds and tests filled the machine.
- `test_a_wrong_worker_takes_no_query_four_seconds_later`, with one client and one thread, failed in a run of the suite that overloaded the machine. Its output was lost. It had passed in an earlier run at a load average of 40 to 50, and passed once afterwards with few other tests.

The cause is not traced, and release 0.5 was not tried under the same load. So we do not know whether this is new.
