# A backend's status did not say whether it had died

**Found by** the check of entry 606, where a full backend's 503 quarantined a good input, and by an independent test at `5ad347da`, where an input that killed MLServer's worker was never quarantined, since that gives a 500.

**Cause.** We judged by the status, and each of the two means either.

**Fix.** After either, the server sends probes. A backend that gives no output to anyone for half a second and two inferences is lost, and that counts against the input. If it does give one, the reference answers the query. It may have lost one worker of several, so it is not sent that input for five minutes. Passing the query on instead would let it kill a worker in each backend that it tried.

**Tests.** `test_an_input_that_kills_the_worker_of_a_backend_is_quarantined`, and `test_a_full_backend_that_says_503_and_has_no_statistics_blames_no_input`, which was an expected failure.

**Cost.** A probe for each such failure. An input that kills one of a backend's several workers is answered and never quarantined, so it can cost each backend a worker in five minutes.
