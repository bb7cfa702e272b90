# 2465. Three ways in which a withdrawal went wrong

**Found by** an independent test of the operator's tools at e63038ca.

| How it showed | Cause | Fix |
|---|---|---|
| After `rollback --detach`, `start 3 --manual` left the bad version 90% of the traffic | A start dropped a way back that was still loading, and `--replace` abandoned it | A start first sees the way back through. We first let one with no canary take its place, and an independent test showed the next rollback returning to the bad version |
| With all servers cut off from etcd, the version still answered 40 s after a rollback, and the order was dropped after 300 s | The way back waited for one server to load the other version | If no server has heard of it after 5 s, it goes on, and they are told on their own ports |
| `undeploy --force` of the serving version gave all traffic to a mirror that agreed on 0 of 155 queries | The other end of a rollout always took over | One that is held with no traffic is abandoned, and the version that served before takes over |

**Tests.** `test_a_canary_begins_only_once_a_rollback_has_ended`, `test_a_rollback_withdraws_its_version_though_no_server_hears_of_it` and `test_nor_does_one_that_is_held_with_no_traffic`. All failed before. Two assertions in `rollout/tests.rs` had asked for the first two faults, and now ask for the fixes.

**Cost.** A `start` waits for a rollback that is under way, even with `--detach`. After a rollback that no server hears, the model is refused until one reaches the store.
