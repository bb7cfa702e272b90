# 2625. An outage of the backends was held against a canary

**Found by** an independent test of rollouts at e2504947. Two real Tritons were killed and started again, and a sound canary was rolled back within 3 s. Release 0.4 kept it, since both versions missed alike.

**Cause.** Since [2431](2431-a-crashed-backend-was-an-outage.md), the CPU answered for the old version and never for a canary, lest it hide one that crashes backends.

**Fix.** [2620](2620-a-canary-outlived-its-crashes.md) lets a server tell those apart. Its CPU now answers for a canary too, unless a job of that version was in the backend at a loss, or drew an error there. A promotion still waits for the backends.

**Test.** `test_the_cpus_answer_for_a_canary_that_had_no_part_in_an_outage`. A canary that crashes its backend is still rolled back in the test of 2431.

**Cost.** None while the backend is in service.

**Left.** If every backend held a job of the canary as it went down, the canary looks guilty, and is still rolled back.
