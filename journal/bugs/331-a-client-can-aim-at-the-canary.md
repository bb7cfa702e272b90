# 331. A client can aim bad requests at the canary

**How it showed.** Found while attacking the last fix. On a quiet frontend, a client that sends bad requests just after the canary's first answer of a run has a healthy rollout rolled back.

**The cause.** The canary gets its share in runs of k requests, on a fixed schedule, and every answer names its version.

**The fix.** Only in part: malformed requests no longer count (journal 401), but those with a hopeless `timeout` did until [journal 522](522-a-canarys-miss-gets-a-retrial.md). Choosing each request at random would put every canary query in a group of its own, and lose the exact share. Counting only a run's first request
leaves the schedule, and takes k times as long to find a bad version. Asking the old version whatever the canary failed would settle it, but for timeouts that fail half of the time,
and was not built. Choosing at random only once the canary looks worse would hold on one frontend, but not against a burst, nor in the sum of several, and was not built either.

**The test.** `test_a_client_cannot_aim_its_bad_requests_at_the_canary` in `tests/test_canaries.py`. Its case of malformed requests failed before and passes now, as does that of hopeless ones since then.
