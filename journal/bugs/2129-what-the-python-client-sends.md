# The Python client changed, limited and did not protect what it sent

Found by independent tests of the clients at 5ad347da. The tests are in `tests/test_client_limits.py`.

- **A PIL image of over 5 megapixels became a JPEG,** and its answer was marked exact. It is now a compressed PNG, or a lossless WebP if that PNG is over 16 MiB. The cost is a second or more of encoding, and an image that is still too large is refused until the frontends' `--max-body-mb` is raised.
- **No body could be over 16 MiB,** whatever the frontends allowed, because the client's own proxy kept the default. That proxy now takes 1,024 MiB.
- **A flipped bit on the way gave a wrong answer.** Every request now has a `Content-Digest`, which costs a SHA-256 of the body at each end.
- **A burst took every descriptor, and kept them.** Each call opened a connection with no bound. A client now has at most a quarter of the soft limit, and keeps at most 64 once idle. Under a limit of 1,024, the 257th call at once waits its turn.

An independent test of that bound found that 400 background calls kept every live one waiting. Background calls now get half of the turns.
