# Queries waited behind an upload

**Found by** an independent test of the clients at 5ad347da.

**How it showed.** While a large body was on a proxy's link, live queries were refused.

**Cause.** A frame holds its connection until its end, and a proxy had one to each frontend.

**Fix.** Large requests and patient ones each have a client of their own, which connects when it is first wanted. Splitting frames would need a new protocol, and would still leave megabytes ahead of a query in the kernel. A second socket under one client was rejected too: a frontend drains and times out each socket by itself, so either's end would have cost the other's calls.

**Test.** `test_a_query_does_not_wait_behind_a_large_upload`.

**Cost.** Up to three times the connections. The first request of each kind waits for them, for at most an eighth of its time. Each client finds a frozen frontend for itself.
