# 5422. The Python client guessed 60 ms

**Found by.** An independent test of the clients and tools at bcf0bbb2.

**How it showed.** A model with a deadline of 500 ms had every call refused behind frontends of release 0.6, and its first call if the client opened before any frontend.

**The cause.** Until the metadata named a deadline, the client sent 60 ms as its `timeout`.

**The fix.** It sends none, so the proxy and the frontend apply the model's. A frontend that does not name one no longer resets it.

**The test.** `tests/test_client_deadline.py`.

**The cost.** Meanwhile `since` has no effect, and the client relies on its proxy to refuse in time.
