# 2264. A sound canary was blamed for its clients' load

**Found by** the attacks on [683](683-a-canary-whose-misses-were-all-excused.md), which left two expected failures.

**How it showed.** A canary with the old version's speed was rolled back if clients filled the servers, or set timeouts that both versions seldom met.

**Cause.** When the old version missed a retrial too, we assumed that the canary might have taken its lanes or cores. Nothing checked that. The fix in [755](755-timeouts-that-are-seldom-met.md) compared the versions' misses, which a greedy canary makes alike.

**Fix.** Compare what their jobs cost. Servers report each job's running time, and a canary that takes more of a server has longer jobs than the old version, under any load. If both versions miss for load, and the mean of the canary's last 64 runs is within a tenth of the old version's, the miss is excused. It is a mean, so that a canary which is slow on a few inputs is not. Nothing is excused while no job ends, or for an input that may have hung a server.

**Tests.** `test_a_sound_canary_stays_though_its_clients_fill_the_servers` passes unchanged. `test_a_timeout_that_both_versions_seldom_meet_does_not_condemn_the_canary` could pass or fail by chance, and was rewritten. The old version now serves on the slower server before the rollout, the times spread less while a fifth still meet the timeout, and it also counts the doubts. Both failed before. The tests of canaries that must go are unchanged.

**Cost.** None on a query's path: a retrial runs after its miss. Its verdict can take 2 s longer. A canary that is up to a tenth slower is promoted on a fleet that is overloaded with either version.

**What is left.** If all servers slow down while the canary has all the traffic, the old version's times are out of date, and the canary is rolled back. `test_a_canary_goes_if_the_servers_are_too_slow_for_most_of_its_time` asks for that, since the canary may be the cause. A canary with another input is never excused in this way.
