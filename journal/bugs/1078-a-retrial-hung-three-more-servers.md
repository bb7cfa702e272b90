# 1078. A retrial hung three more servers

**How it showed.** An independent check of the core found it. One request hung three servers on a canary. The frontend then asked the old version the same, which hung three more, and six of twelve exited.

**The cause.** A retrial had blank rows only if the miss was put down to a stalled server or a quarantine. A hang on a worker thread leaves the heartbeats going, so it passed for a slow model. A client that had hung up left no cause at all.

**The fix.** A retrial first waits until the core holds nothing against the request's inputs: no unanswered job, and no strike. If it still does after 2 s, the rows are blank.
So an input that is slow on both versions still excuses the canary, unless it takes that long. The cost is that a miss is counted only once its job has ended.

**The test.** `test_an_input_that_hangs_a_canary_is_not_taken_to_the_old_version` in `tests/test_trust.py` failed without the fix.

**The attack.** An independent check's hanging input ended three of twelve servers at most, under a canary or a mirror, and behind a proxy.
