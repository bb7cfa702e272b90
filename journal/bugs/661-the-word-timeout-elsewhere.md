# 661. The word `timeout` elsewhere in a body was believed

**How it showed.** In JSON of over 256 KiB, a proxy overlooked a `timeout` behind nine strings of that word (588). Worse, a gateway's own `{"timeout": 30}` in a request that named none was taken for 30 µs. The proxy then refused every such request as `deadline`, and so did a frontend if the body was large.

**The cause.** A search for the word was trusted if it found only one, or if the JSON was too large to parse on the serving thread.

**The fix.** A find counts only if it is plainly within `parameters`. Any other puts the JSON in doubt. A proxy then parses it, [on another thread](663-gzip-bombs-at-a-proxy.md) if it is large, and a door in a crowd does not refuse it at sight. Large JSON with escapes or stray finds costs a proxy one parse. A frontend also searches the end of such JSON. If it finds no `timeout`, the default deadline holds until the body is parsed.

**The test.** `test_a_proxy_is_not_misled_by_the_word_timeout_elsewhere`, of which three cases failed without the fix, and `the_word_in_another_object_is_not_taken_for_its_timeout`, which was not run without it.

**The attack.** Other words could still mislead the search, so [a walk](756-more-that-passed-for-a-timeout.md) has replaced it. Over gRPC a proxy [missed a `timeout`](821-a-timeout-behind-an-unknown-field.md) in another way.
