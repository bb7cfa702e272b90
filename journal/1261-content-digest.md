# 1261. Content-Digest is checked at the frontend

**The problem.** Some damage turns a photo into another valid photo, and any damage to a tensor leaves a valid tensor. No decoder can see that. A client that sent `Content-Digest` had it ignored.

**Where to check.** The frontend does, and the proxy only passes the header on. A check at the proxy too would hash each body twice and cover no more of the way.
The hash is of the bytes as they were sent, as RFC 9530 has it, so it is checked before anything is decompressed. Bodies of 16 KiB or more are hashed on a worker, within the request's deadline.

**A digest that cannot be checked is refused.** The RFC lets a recipient ignore algorithms that it does not know. But a client that sends only MD5, or hex, would then believe in a check that never ran.

**gRPC.** We first left it out, since gRPC's libraries do not show the bytes that they send. That ignored the header in silence, against the rule above.
A call's body is now checked with its five-byte prefix, which is what the RFC's "content" is over HTTP/2. A stream that has the header is refused, since its messages are answered before its body ends.

**The Python client sends none.** Its bytes cross a Unix socket to its own proxy, and each frame from there has a CRC. A digest would add two hashes to each request and guard no further link.

**The relay's unchecked frames are gone.** They served only releases before `7f21f53`. Both ends still send `tailcut-checksums`, which that release needs, and now each insists on it.
The tests' hand-made proxy had spoken only unchecked frames, so its floods had never met the frames that real proxies send. The fuzzer's frames are given their checksums before they are sent.

**The tests** are in `tests/test_content_digest.py`. Each runs at a frontend and through a proxy.
