# 304. A revoked token kept its streams

**How it showed.** With half-sent messages on them it kept all the memory for bodies, and other tenants were refused.

**The cause.** The token was checked only once a message was whole, and failing that did not end the stream.

**The fix.** Each stream looks its token up every second, and ends as `unauthenticated` once it is gone.

**The test.** `test_a_revoked_token_ends_its_streams` failed without the fix. In the review's reproduction no stream stayed open, and the
other tenant got every answer.

**The attack.** On real processes, a revoked token kept its streams at a proxy ([583](583-a-proxy-read-a-strangers-body.md)), and its connections and health watches at a frontend ([587](587-a-revoked-token-kept-its-connections.md)).
