# 2403. Two frontends gave the last two lanes to a slow model

**Found by** the tests of [2154](2154-stopped-and-refused-jobs.md). [2351](2351-long-jobs-were-stopped-for-ever.md) thought that only a server could settle it. But no server knows that its lane is the fleet's last, and the race was the smaller part.

| Simulated, three lanes | Quick queries missed |
|---|--:|
| Before | 0.17% |
| While no more lanes are free than there are frontends, all take the same server's for the last | 0.065% to 0.085% |
| A frontend no longer counts its own jobs that yield as a wait | 0.03% |
| Nor does a server, in its report | 0.001% to 0.012% |
| Those two, without the first | 0.016% to 0.081% |

Two rarer causes remained. A slow model's spot check could take the last lane. And after a miss, a slow model's next query went first even though others of its queries were being answered. It is now owed that turn only if none was answered while the missed one waited.

**Test.** `two_frontends_do_not_take_the_last_two_lanes_at_once` was an expected failure. It now has three seeds, and a limit on the slow model's misses.

**Cost.** With several frontends, a slow job that makes way may be stopped on one more server. The slow model missed about 1% with and without the rule.
