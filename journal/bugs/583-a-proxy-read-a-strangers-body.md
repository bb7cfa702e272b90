# 583. A proxy read a stranger's body, and kept a revoked token's streams

**How it showed.** A stranger could fill a proxy's memory for bodies (308). A silent stream also stayed open there after its token was revoked, as it once did at a frontend (304).

**The cause.** A proxy has no tokens, and asked nobody until a request was whole.

**The fix.** A frontend says that it has tokens when it accepts a proxy. The proxy then shows each new token with `GET /v2` before it reads a body, and again each second while a stream or an upload lasts. The frames are as they were. A token's first request costs a round trip more. If no frontend answers within 20 ms the proxy reads on, since the request's deadline cannot be seen, and stops when a refusal comes. Strangers got a smaller share of a proxy's connections and time in [664](664-strangers-at-a-proxy.md).

**The test.** `test_a_proxy_refuses_a_stranger_before_it_reads_the_body` was an expected failure. `test_a_proxy_serves_probes_and_tenants_and_no_strangers_call` and the proxy's case of `test_a_revoked_token_ends_its_streams` were seen to fail.

**The attack.** Real proxies served good tokens and refused a bad one before frontends of 0.2 and `8b21706`. With one of two frontends frozen, sixteen new tokens were all served, the slowest after 231 ms of its 2 s. With both frozen, 3,300 requests with an unseen token were answered once they woke.
