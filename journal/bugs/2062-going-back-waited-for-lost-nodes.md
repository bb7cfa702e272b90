# Going back waited for lost nodes

Independent fault tests at 5ad347da saw a bad version answer for 7 to 20 s after `rollback`, and for over 45 s after `undeploy --force`. After a scale-down, a sound canary was rolled back.

The way back waited for every listed node, a forced undeploy counted as an ordinary rollout, and every phase needed most of the servers that were there at the start.

A rollback or a forced undeploy now goes on with half of the nodes after 1 s, and with those that have heard of it after 3 s. The first count of servers holds only during loading. The cost is that traffic may move to fewer servers than it needs, and be refused in part until the others have loaded.

Tests: `a_withdrawal_waits_for_no_lease_to_end`, and `a_canary_is_promoted_though_the_fleet_has_shrunk`.

A quick rollback uncovered another fault, in `test_every_order_works_after_dozens_of_nodes_were_killed_and_replaced`. The next rollout began while the killed servers still had leases, counted them, and waited for most of that count until its timeout. Servers that are known to have ended are no longer counted.

An independent test cut off the only frontend, and the bad version answered there for 8 s: two steps each waited 3 s for it, and servers then took their 2 s. The second step no longer waits for a frontend that missed the first. Test: `going_back_waits_for_a_lost_frontend_only_once`.
