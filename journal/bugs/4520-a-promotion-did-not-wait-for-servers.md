# 4520. A promotion did not wait for the servers' counts

**Found by** `test_a_canary_is_not_promoted_though_the_backends_that_it_crashed_are_back`, [once](4403-two-tests-that-failed-at-times.md).

**Cause.** `promote` begins an epoch, and only reports that name it are counted. The rollout waited for every frontend to name it, but servers only had to have loaded the version. Servers are the ones that count lost backends. So if a driver looked after the frontend had reported and before the servers had, it saw no loss at all. We found that by reading. With the servers frozen after two losses, `promote` then went through within 2 s, and it now waits. The one real failure left no record that could confirm it.

Our first guess, that a server's counts leave before its latest losses are in them, was a second and smaller fault. The follower read a copy of the findings that another task keeps up to date. That can hide the last loss, but hardly ten.

**Fix.** While a canary is judged, a server is done only once it has reported the latest epoch. The follower reads the findings themselves.

| Option | Why not |
|---|---|
| Count a server's older report | It may be 30 s old, or from an earlier round. |
| Wait only for servers with backends | A report does not say so, and it would be a second rule. |

**Cost.** A dead or frozen server now holds up a judged canary's promotion until its lease ends, as a frontend did already. Rollbacks wait for nothing new. A server that dies still takes its counts with it.

**Tests.** `a_canary_is_not_promoted_before_every_server_has_given_its_last_counts` and `a_servers_counts_for_a_new_epoch_have_the_backend_that_it_has_just_lost`. Each failed before its part of the fix. The first test is unchanged.
