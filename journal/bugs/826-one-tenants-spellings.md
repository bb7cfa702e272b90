# 826. One tenant's spellings made a proxy forget everyone's tokens

**How it showed.** A tenant sent its token with 4,200 different runs of blanks before it. The proxy then had to ask a frontend about another tenant's token again.
Until it has, that tenant's new connections are strangers', and its open ones look as if their token had been revoked.

**The cause.** A proxy remembered each header as it was spelt, and forgot them all at 4,096.

**The fix.** It remembers the token itself, by the rule that frontends use, and has room for 65,536.

**The test.** `test_one_tenants_spellings_do_not_make_a_proxy_forget_anothers_token` in `tests/test_strangers.py` failed without the fix.
