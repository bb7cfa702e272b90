# 2230. A backend's error counts only beside a control

**Found by** the check of entry 2042, which left two bugs. Backends that said 503 to everything for over 0.2 s got a good input quarantined. An input that killed one worker of many was answered from the CPU and never quarantined, so it could visit every backend.

**Cause.** One error was judged by what the backend did next. But a full backend and one that has lost its only worker do the same, and so do a flaky one and one that has lost a worker of many.

**Fix.** No first error is evidence. The server reports it as `Faulty`, and the frontend marks that input's later jobs as suspect. A server runs a suspect alone, just after its backend has answered a probe, and an error then counts as a crash. So a harmful input costs three workers, and then one a minute. The mark is the first field of wire version 6.

By arithmetic, a backend that fails 5% of its requests at random would then get one input in 10,000 quarantined. So 64 probes follow the second error, and it counts only if none fails after another has passed. That makes it a few in a million at most, at any rate of failure.

**Rejected on paper.** A server could repeat the input itself, with no change to the wire. But each job would then kill two workers, and would hold its lane until the backend had restarted.

**What failed.** The CPU stands in for a backend that fails its probe. At first that answer cleared an input which had just killed MLServer's worker, and it killed five. A server now stands in once, and never for an input that it has blamed. Nor does it for a backend that has died, where its answers let one request crash all eight in `tests/test_trust.py`.

At first, too, each frontend kept its suspects to itself, and needed two crashes. A query's first jobs leave together, so the audit's drill `gateway_error` lost 14 workers over four frontends. Suspicion is now shared, and two unexplained errors and one crash are enough. An ordinary lock for running alone stalled a backend behind any request that hung, so nobody now waits over 250 ms for one.

**Tests.** `test_backends_that_fail_everything_for_seconds_…` and `test_an_input_that_kills_one_worker_of_many_…` in `tests/test_backend_loads.py`. The first replaces an expected failure whose backend became "full" whenever it saw one input, exactly as the harmful input's backend did in the test beside it. For the same reason `test_a_full_backend_that_says_503_and_has_no_statistics_…` now has a backend that is really full. `test_no_request_takes_a_backend_out_of_service` is again as it was in the release.

**Cost.** Nothing but an uncontended lock until a backend gives an error. That query then takes another job and a probe, and the input gets one server for each query until it is answered. The version's other queries wait while it runs. An input that always draws a 500 is refused, as in the release, though the CPU could answer it. Copies that leave together can cost five workers. A frontend of release 0.4 marks no job, so behind it these errors seldom quarantine an input.

In the drill `flaky`, where backends fail or ignore 5% of their requests, 930 of 28,064 queries were refused, four of them as quarantined. Before, when the CPU answered each error at once, 47 of 27,948 were. That is one run each, beside other tests.
