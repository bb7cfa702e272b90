# 304. A revoked token kept its streams

**How it showed.** With half-sent messages on them it kept all the memory for bodies, and other tenants were refused.

**The cause.** The token was checked only once a message was whole, and failing that did not end the stream.

**The fix.** Each stream looks its token up every second, and ends as `unauthenticated` once it is gone.

**The test.** `test_a_revoked_token_ends_its_streams` failed without the fix. In the review's reproduction no stream stayed open, and the
other tenant got every answer.

**The attack.** An independent attempt only read this fix, and ran its tests on busy cores.
