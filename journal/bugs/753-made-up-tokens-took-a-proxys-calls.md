# 753. Made-up tokens took all of a proxy's calls

**How it showed.** 5,000 connections each left three probes unfinished, with a made-up token. A tenant then had 126 of 160 calls refused as `overloaded`.

**The cause.** A connection that [had shown any token](664-strangers-at-a-proxy.md) drew on the tenants' 8,192 calls, and a probe's token is never checked.

**The fix.** Until its token is taken, a connection has a stranger's 32 calls, and more only while half of the 8,192 are free. The cost is that a burst with a new token can be refused sooner.

**The test.** `test_made_up_tokens_leave_a_proxys_calls_to_a_tenant` in `tests/test_strangers.py` failed without the fix.

**The attack.** Made-up and revoked tokens in [a long mix of floods](825-a-soak-and-a-search-for-disagreements.md) cost an honest tenant no request, and all 8,192 calls were free afterwards. But a tenant could have [good tokens forgotten](826-one-tenants-spellings.md).
