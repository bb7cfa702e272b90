# 2645. A test outran the servers' grace

**Found by** a run of `tests/test_restores.py`. At 11ee8e25, `test_a_lost_canary_that_was_held_is_passed_on` failed 17 of 48 runs, with `unavailable`.

**Cause.** A server announces a new state only after 2 s. A frontend that has a model from a lost order has no number for its own terms, so it goes by the server's, which until then give the canary no share. A quick machine swaps etcd's disk and starts a frontend within those 2 s. In ten such runs, the refusals all ended 1.60 to 1.61 s after the command did, however early they began.

**Fix.** A refusal is right there, so the test was wrong. It now waits until one new frontend has been given an answer, and then asks the same as before of another.

**Cost.** None.
