# 804. A connection's first request waited for the thread of handshakes

**How it showed.** In a run of [800](800-dispatching-held-the-thread.md), two calls with 5 ms to a frontend with TLS were refused after 59 and 65 ms. They were sent just after it woke, while many clients were connecting. We inferred the cause, and the test bears out that it exists.

**The cause.** A TLS 1.3 client sends its request right behind the end of its handshake. That end was read by the thread of handshakes, which may have a queue, or no core.

**The fix.** That thread hands the connection back once it has signed (`handshake.rs`). The serving thread checks the client's last message and writes its tickets, within the strangers' share.
In TLS 1.2, or while the client must send its greeting again, no request can have come, and nothing changes.

**The test.** `test_a_first_request_in_tls_does_not_wait_for_the_thread_of_handshakes` in `tests/test_late_refusals.py` stops that one thread. It failed without the fix.

**The attack.** Strangers stopped just short of a handshake's end, and then sent up to 600 KB of one-byte fragments, empty records, alerts, changes of cipher or junk. Each cost the serving thread about 1 ms at most.

**The attack.** OpenSSL's client was answered over TLS 1.2 and 1.3, after a second greeting, with padded and short records, and on resuming each of those. A request that came behind the handshake's end during a freeze was refused if it was stale, and answered if not.
