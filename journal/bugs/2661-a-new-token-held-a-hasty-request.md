# A new token held a hasty request past its deadline

**Found by** the check of [2504](2504-a-proxy-waited-for-word-of-the-models.md). The audit restarts its proxies and sends requests with 5 ms, so it could fail on this by chance.

**How it showed.** With its frontend frozen, a proxy refused a request with a `timeout` of 1 ms after 20, every time, if it had not seen the token before.

**Cause.** A proxy leaves a body unread for up to 20 ms while a frontend judges a new token, and the `timeout` is in the body.

**Fix.** While it waits, it looks at the head and at the body's first piece. If they show a `timeout` that ends first, it refuses the request then and discards the rest. Over HTTP/1 a piece is now at most 8 KiB until its connection has shown a good token, so that strangers hold little.

| Not chosen | Why |
|---|---|
| Wait only 2 ms | Under load every stranger's body would be read, decompressed and passed on. |
| Read on once the `timeout` has ended | A stranger could skip the check by naming a short one. |

**Tests.** `tests/test_new_tokens.py`. Five of its cases failed before.

**Cost.** None for a known token. A stranger whose time ends before the verdict is told `deadline`.

**What is left.** A stream's first message, and a request whose `timeout` is further in or is its model's default, still wait for up to 20 ms. `test_so_is_one_whose_timeout_is_further_in` is expected to fail.
