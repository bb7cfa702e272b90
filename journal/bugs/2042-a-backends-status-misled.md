# A backend's status did not say whether it had died

**Found by** the check of entry 606, where a full backend's 503 quarantined a good input, and by an independent test at `5ad347da`, where an input that killed MLServer's worker was never quarantined, since that gives a 500.

**Cause.** We judged by the status, and each of the two means either.

**Fix.** MLServer's message says that its worker died, and that now counts against the input. After any other 500 the reference answers the query. After a 503 from a backend that is ready, the server sends probes, and the reference answers if the backend gives anyone an output within 0.2 s and two inferences. In both cases it may have lost a worker, so it is not sent that input for five minutes. Passing the query on instead would let it kill a worker in each backend that it tried.

**What failed.** We first judged a 500 by silence too, of half a second. An independent test showed that backends which all fail for 2 s then got good inputs quarantined. The wait also made those losses count as hangs.

**Tests.** `test_an_input_that_kills_the_worker_of_a_backend_is_quarantined` and the one before it, and `test_a_full_backend_that_says_503_and_has_no_statistics_blames_no_input`, which was an expected failure.

**Cost.** An input that kills a worker of a backend which does not say so is answered and never quarantined, so it can cost each backend a worker in five minutes. Three backends that say 503 to everyone for longer than that wait still count as dead, and can quarantine an input.
