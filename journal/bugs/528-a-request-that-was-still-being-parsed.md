# 528. A rollout did not wait for a request that was still being parsed

**How it showed.** A review doubted it ([journal 511](511-a-review-of-the-changed-tests-and-the-last-fixes.md)). With the frontend's worker held up through a promotion, the request was refused as `unavailable`.

**The cause.** It was given its version before it was parsed, and the token that a rollout waits for only afterwards.

**The fix.** It takes the token first.

**The test.** `test_a_rollout_leaves_its_version_to_a_request_that_is_still_being_parsed` in `tests/test_withdrawals.py`. It failed before.

**The attack.** With a real frontend's worker held up through a rollout, we sent a photo, a large JSON batch, gzip over HTTP, gRPC with and without gzip, and a body that took 8 s to come. All were answered, and the rollout finished. Streams were not tried.
