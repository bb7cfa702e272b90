# 587. A revoked token kept its connections and calls

**How it showed.** In an attack on 304, a revoked tenant's health watches and relay stayed open. With enough of them it could have kept every spare call and place from the others.

**The cause.** A connection that had once shown a token was trusted for life.

**The fix.** It remembers the last good token that it showed. If that has been revoked for five seconds, the connection is closed as in a drain, if it has calls open, is a relay, or places are few. That costs a comparison for each request.

**The test.** `test_a_revoked_token_loses_its_connections_unless_they_show_another` in `tests/test_strangers.py`, seen to fail.

**The attack.** An independent attempt read this fix and ran its test on busy cores. It tried no other way.
