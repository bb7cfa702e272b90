# 306. A proxy opened a fleet that had no tokens

**How it showed.** A proxy with `--tls` on 0.0.0.0 let anyone query frontends that listened only on loopback.

**The cause.** A proxy leaves tokens to the frontends, and asked only for TLS.

**The fix.** Beyond loopback and without `--insecure`, it uses a frontend only after that has refused a request with no token. It tries that for each new connection, and its refusals say what to change.

**The test.** `test_a_proxy_beyond_loopback_serves_only_frontends_with_tokens`, in `tests/test_proxy_fleets.py`, failed before the fix. The review's reproduction no longer shows it.

**The attack.** A real proxy on `0.0.0.0`, and one on `[::]`, had its frontend killed and started again on the same port without tokens. Each refused all 60 requests that followed.
