# 7110. Paused backends had queries refused that the CPUs could answer

**Found by** independent tests of backends, last at db498c4a.

**How it showed.** While all backends were paused for 7 s, most queries were refused.

**Cause.** A lane waited out `--inference-timeout-ms` for its backend, and only then asked the CPU, which computes every answer anyway.

**Fix.** A call has a thread of its own. It is *overdue* after half of its job's slack, and no sooner than four times the usual call and 20 ms. The CPU then answers that job, and the model's next jobs until the call has ended. The input is flagged as after any hang, if it had been sent. At first those that only waited behind a hang were flagged too, which `test_jobs_that_wait_behind_a_hang_are_not_lost_with_it` caught.

| Not chosen | Why |
|---|---|
| Start the CPU and the backend together | They may share cores, and the comparison would have to be taken apart. It would gain one inference's time, and only for the jobs that are in the backend as it pauses. |
| Do not flag an overdue input | A client that repeats an input which hangs backends would reach one after another. |
| A shorter timeout | It closes the connection, and takes the backend out of service for a brief stall. |

**Test.** `test_the_cpus_answer_in_time_while_every_backend_is_paused`, and the tests of `overdue.rs`.

**Cost.** One thread is started for each call. A stall that would have made an answer late now keeps its input on CPUs for five minutes.

**Left.** A job that is in the backend as it pauses is late if its deadline is under about five times the backend's usual time. With `--backend-sampling` the server waits as before, since its CPU may be far too slow.
