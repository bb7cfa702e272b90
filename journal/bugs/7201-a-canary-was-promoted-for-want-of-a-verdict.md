# 7201. A canary was promoted for want of a verdict

**Found by** the simulation of [the judge](../7200-a-canary-is-promoted-on-evidence.md), and independent tests of release 0.6.

**How it showed.** Canaries that failed a tenth or all of their requests were promoted on light traffic, and so were ones that starved the servers of a fleet in trouble.

**Cause.** A promotion needed only that nothing had condemned the canary.

**Fix.** It needs enough requests and few misses. Otherwise the canary is held, and the command says so and fails.

**Test.** `no_trouble_in_the_fleet_gets_a_canary_promoted_that_misses_or_starves`, `light_traffic_seldom_gets_a_canary_promoted_that_always_fails`, and `test_a_canary_is_held_if_the_fleet_misses_too_much_to_tell_and_can_be_promoted`.

**Cost.** A fleet that misses over a tenth needs `rollout promote`. 7200 has the times.

**Left.** See the end of 7200.
