# A reconnected frontend refused with seconds left

`test_containers_are_killed_and_disconnected_under_load` failed in two runs of the whole suite, and had failed at times before. It looked as if a frontend stayed out for a minute, and our first guess was the rules in 2063 and 2067.

A log of each refusal showed something else. All eight callers got `unavailable` in one instant, 2.2 s into a deadline of 10 s, and the test then waited with no caller left.

A frontend that comes back to the network may take queries while its old links are dead and still look up. The kernel gives up on them after 2 s. The queries had then no server, and were refused, some 50 ms before the new links were up. A proxy takes that as final, since the query had been sent.

Such a query now waits for a server as long as it has time, as one does whose link we closed ourselves. The cost is that a frontend which stays cut off from its servers refuses those queries at their deadlines, and not after 2 s.

With a frontend and a server disconnected and connected twelve times under load, five of the twelve refused queries before the fix, and none after it, in one run each.

Test: `crates/core/tests/frontend/new_address.rs`. `servers_that_a_frontend_cannot_reach_cost_a_query_none_of_its_tries` accepted that refusal within 5 ms, and now needs an answer within 200.
