# 2712. Beside a canary, a hang is still waited out several times

**Found by** an independent test of [2621](2621-a-hang-was-waited-out-three-times.md) at e2504947. 11ee8e25 has it too, and release 0.4 was not run.

**How it showed.** Three stand-in backends of two lanes hung, at 20 queries a second. With no canary, refusals ended after 4.2 s. With a canary of 10%, the old version's queries were refused for 13.5 and 18.9 s in two runs.

**Cause.** By reading: the CPU does not stand in for a canary whose job was in the hang. So each of its later jobs enters the hung backend, and holds a lane until its timeout. The test agrees, since it passes if no further query is sent to the canary.

**Fix.** None was tried.

**Test.** `test_the_cpu_answers_for_the_old_version_after_one_timeout_beside_a_canary` is an expected failure.
