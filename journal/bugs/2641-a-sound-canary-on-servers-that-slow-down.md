# 2641. A sound canary on servers that slow down

**Found by** the tests of [2264](2264-a-sound-canary-was-blamed-for-the-load.md) and [2475](2475-stale-times-and-pauses-condemned-a-canary.md), which left two cases with no test. We built a fix for each, and kept neither.

| How it showed | Cause | What we tried | Result |
|---|---|---|---|
| The only server slowed down under a canary with all the traffic. It missed 243 of 292 requests, and was rolled back | The old version has only its times from before, and the canary may have taken the cores | Time the old version at each retrial, and excuse the miss if it is too slow as well | The sound canary stayed. So did canaries that must go: 6 of the 10 cases that test those failed |
| Clients filled the server, and a canary with three channels in place of one missed 40 of 40 | Such a canary is never excused, since no run's time shows what it takes of the network | Excuse it as any other | It stayed, and those 10 cases passed |

The first fails because a canary that fills the servers makes the old version slow too. Only taking the canary's traffic away for a while would tell them apart, on all frontends at once. We did not build that.

The second would also excuse a canary whose inputs fill the network, which no test covers and we did not run. That would promote a version which the fleet cannot carry, where today's fault keeps one that works. A safe fix needs the time that a job spends on the wire.

**Tests.** `test_a_sound_canary_stays_though_all_servers_slow_down` and `test_so_does_one_with_a_larger_input` are expected to fail.

**Cost.** None, since nothing changed.
