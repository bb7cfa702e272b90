# 259. A full backend was taken for a broken one

**How it showed.** Healthy servers left service when their backends answered 429, and six seconds of 503 rolled back a sound version.

**The cause.** A probe took no lane, so it was one request too many, and its five tries came within milliseconds. A version that was loading waited only for a broken connection.

**The fix.** A probe takes a lane, ahead of the queries. A 429 uses up no try and is no verdict. Loading waits through 429 and 502 to 504. A query may now wait for a probe when all lanes are in use.

**The test.** `test_a_full_backend_stays_in_service` and `test_a_version_waits_for_a_backend_that_is_full_or_starting` in `tests/test_wrong_backends.py` failed without the fix. In a review's reproductions no server left, and the rollout reached its canary.

**The attack.** An independent attempt found that [a backend which says 503 when it is full](422-a-full-backend-that-said-503.md) still left service. The review's reproductions showed no bug.
