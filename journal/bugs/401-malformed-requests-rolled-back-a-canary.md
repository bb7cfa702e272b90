# 401. Malformed requests rolled back a sound canary

**How it showed.** With the canary held at 1, as the guide advises for pinned clients, 150 requests of the wrong shape rolled it back. They needed no aim. `8b21706` promotes it.

**The cause.** Since journal 254 every request that is turned away counts as a miss, and at that share the old version has none to compare.

**The fix.** If both versions have the same input and outputs, a request that is turned away before it is a query counts for neither. If they differ at all, it counts as before.

**The test.** `test_bad_requests_do_not_condemn_a_canary_that_has_all_the_traffic` in `tests/test_canaries.py`, with tensors and with photos. Both failed without the fix.
