# 2260. A withdrawal's 2 s were counted from its last step

**Found by** an independent test of [2062](2062-going-back-waited-for-lost-nodes.md), which cut the only frontend off from the store.

**How it showed.** These are the seconds from the command's start to that frontend's last answer from the version, in one run each.

| Order | Before | After |
|---|--:|--:|
| `rollout rollback` | 3.4 | 2.0 |
| `undeploy MODEL/VERSION --force` | 8.3 | 2.0 |
| `undeploy MODEL --force` | 3.1 | 2.0 |

The last could have taken a minute more, since it waits for other frontends' accepted requests.

**Cause.** Servers hold a frontend that is behind to their own terms, but the terms changed only once the withdrawal had ended. Every step before that waited for the very frontend that needed holding.

**Fix.** The order itself gives the version a share of 0 in the terms. A frontend that has heard it has the same terms, and may finish. One that has not is stopped 2 s later, whatever the steps wait for. So that the others leave in time too, a step waits 1.5 s for lost nodes in place of 3. Shorter waits alone would have left 2 s of grace on top of them.

**Tests.** `test_it_stops_on_the_order_alone_though_the_rollback_takes_no_step`, `a_withdrawal_binds_a_frontend_that_missed_it_from_the_order_on` and `lost_nodes_keep_no_other_frontend_on_a_withdrawn_version_for_two_seconds`. All three failed before.

**Cost.** None on a query's path. A frontend that is cut off refuses a few seconds sooner. Servers of release 0.4 hold it only from the last step.

**What is left.** A frontend that has heard the order stays on the version while the other one loads, which takes time only if that has left the servers' memory. If it is cut off between two steps, it goes on for up to 1.5 s and then the grace.
