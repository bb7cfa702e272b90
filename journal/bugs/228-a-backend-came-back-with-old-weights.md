# 228. A backend came back with old weights

**How it showed.** A backend restarted between two probes with the previous version's weights, and 400 of 400 exact answers were wrong.

**The cause.** The HTTP client opened a new connection unseen, and the query went down it.

**The fix.** Each lane has one connection, which only a probe may open. A connection that the backend closed, a timeout or a gateway's error is a *break*: all seven probes must pass again, and the backend is
[on probation](229-other-weights-passed-every-probe.md). A query on a connection that was idle for 4 s now waits for one probe, and a backend that keeps no connection open does three times the work.

**The test.** `test_a_backend_that_restarts_with_old_weights_gets_no_query` in `tests/test_wrong_backends.py` failed without the fix. A review's reproduction had no wrong answer in three restarts. `tests/test_backends.py` restarts a real Triton.

**The attack.** An independent attempt restarted a backend with other weights behind a gateway that keeps its connections and always says that it is ready. After its 503, no answer was wrong.
