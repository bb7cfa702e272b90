# 319. Two ways to lose a `timeout`

**How it showed.** The Python client answered 500 ms after a call with `timeout=50000`. A proxy held a request whose key had an escape to
the model's default.

**The cause.** The client wrote its own value over the caller's. The proxy searched the bytes for the plain key.

**The fix.** The client refuses `timeout`, and names `deadline`. The proxy also parses the strings around escaped letters, and skips any
amount of space after the key.

**The test.** `test_a_timeout_is_not_silently_replaced` and `test_a_proxy_finds_a_timeout_however_it_is_spelt`. Both failed without the fix,
and the review's two reproductions no longer show the bug.

**The attack.** On real processes, decoys and many escapes hid a `timeout` from a proxy ([588](588-parameters-that-were-still-overlooked.md)). An exponent and a string did not.
