# 2415. A frontend that was cut off kept its proxy's patient queries

**Found by** an independent test of proxies at 8d53d9b7. Queries with 20 s or 60 s waited out their deadline, though another frontend was well. Release 0.4 answers them in 2.3 s.

**Cause.** Since [2153](2153-a-patient-query-outlasts-a-pause.md) a frontend waits for silent servers without limit. It cannot tell their pause from its own cut.

**Fix.** After 8 s with no server, it gives a proxy's query back if over half of its time is left and the fleet has other frontends. The reason is `overloaded`, since proxies retry no other once jobs have left ([2005](2005-a-proxy-took-a-harmful-request-to-the-last-backend.md)).

**Test.** `a_frontend_that_is_cut_off_gives_a_patient_query_back_to_its_proxy`.

**Cost.** Behind a proxy, such a query may no longer outlast a pause of all servers that is over 8 s long.

**Left.** One with under about 16 s is still kept. To give it back sooner would lose it in a short pause, since the next frontend has closed its links too. `known_issue_so_it_does_if_that_has_only_a_few_seconds` is expected to fail.
