# Over a long path, a token was never learned

**Found by** an independent test of [2661](2661-a-new-token-held-a-hasty-request.md). Release 0.4 has it too.

**How it showed.** With tokens and a round trip of 40 ms, every request waited 20 ms at its proxy, and 30 of 30 with a `timeout` of 60 ms were refused.

**Cause.** A proxy reads on after 20 ms without a verdict, and dropped the check once it had the body. The verdict never counted.

**Fix.** The check lasts as long as its request. It does not outlive that, or strangers who hang up could pile checks up.

**Test.** `test_a_token_becomes_known_over_a_path_that_is_longer_than_the_check` failed before.

**Cost.** One more allocation for each request with a body. It was not timed.
