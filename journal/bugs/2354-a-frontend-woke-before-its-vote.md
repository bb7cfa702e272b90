# 2354. A frontend woke before its vote

**How it showed.** An independent test of the operator's tools at 952d516f paused a frontend for 11 s while etcd was down. It refused 30 of 30 queries that had 34 s left. Release 0.4 answers them.

**The cause.** A vote of its servers stands in for its lease for 10 s. It read its backlog before it had held the next vote, and so had no server that it might use.

**The fix.** For 2 s after a lease or a vote is found to have lapsed, a query with no server waits, if its deadline lies beyond that. Nothing is sent before the renewal.

**Our own regression.** CI then failed `test_a_rollout_does_not_wait_for_nodes_that_are_cut_off`. Its frontend held queries for a version that had been replaced during the cut. Once it had caught up, it sent them to servers that were still cut off, and refused them only at their deadline. A reachable server that still had that version could have answered. So any new order now refuses the queries that wait. `a_query_that_awaits_a_renewal_is_not_sent_after_an_order` shows it.

**The cost.** If no renewal comes, such queries are refused up to 2 s later. Those with under 2 s left are refused at once as before, so that a proxy can try another frontend.

**The tests.** `test_a_frontend_that_wakes_in_an_outage_holds_its_queries_for_the_vote` failed twice in two runs on an optimised build of 952d516f. It is a race, which a slower build without the fix won. `only_a_query_with_time_to_spare_waits_for_a_renewal_…` has the rule on a simulated clock.
