# 624. The Python client sent its token less safely than it was asked to

**How it showed.** Found while attacking [301](301-the-client-trusted-the-system.md). A scheme such as `htps://` or `grpcs://` was taken for plain HTTP. A `tls` context that checks revocations was accepted, and none was checked.

**The cause.** Anything but `https` meant no TLS, and only a context's authorities reach the proxy.

**The fix.** Both are refused when the client is made.

**The test.** The tests of schemes and of revocations in `tests/test_client_lifetime.py` failed without the fix.

**The attack.** An independent attempt found that `HOST:PORT`, `HTTP://` and a closing slash are still taken. It did not try TLS.
