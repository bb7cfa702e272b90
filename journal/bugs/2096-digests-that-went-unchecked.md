# Digests that went unchecked

**Found by** an independent test of the clients at 5ad347da.

**How it showed.** An empty `Content-Digest` passed, as a script sends it when its hashing fails. Behind a proxy, a frontend of 0.3 answered photos that did not match theirs.

**Cause.** A header of no length counted as none. Only frontends check, and those of 0.3 cannot.

**Fix.** An empty header is refused. A proxy that has met a frontend of 0.3, which names no zone, checks for itself. Doing so always would hash each body twice.

`tag` now sends digests, so those of patient requests are checked in a queue of their own, and hold up no live one.

**Tests.** Two in `tests/test_true_refusals.py`.

**Cost.** A proxy that has met a frontend of 0.3 hashes each body that has a digest. That was not measured.
