# 756. More that passed for a request's `timeout`

**How it showed.** A patient request was refused as `deadline` for a member whose name ended in `"parameters`, with the quote escaped. So was one of over 256 KiB that had three other objects with `parameters` and a `timeout`.

**The cause.** The [quick search](721-another-objects-parameters.md) took an escaped quote for a name's start. And it looks at the depth of two finds only.

**The fix.** **In part.** An escaped quote starts no name. The bound stays, since the search runs on the thread that serves queries, and such a body harms only its sender.

**The test.** `test_a_large_request_is_not_refused_for_what_looks_like_its_timeout` in `tests/test_late_refusals.py`. Its first case failed without the fix, and its second is expected to fail.
