# 876. A hidden record behind a first request lent it its stamp

**How it showed.** A TLS 1.3 client sent the end of its handshake and a request with 500 ms to a frozen frontend, and a key update 700 ms later. The request was answered. So it was with an empty record in place of the update.

**The cause.** [The count of records](666-tls-hid-what-lent-its-stamp.md) began when the handshake was over, and one read had taken all three by then.

**The fix.** The lengths of records that are read with the handshake are kept, and counted once the cipher is known.

**The test.** The second case of `test_a_request_that_is_read_with_its_handshake_keeps_only_its_own_stamp` in `tests/test_late_answers.py` failed without the fix. The first shows that an honest request keeps its stamp.

**The attack.** At a real frontend, a stale request with one hidden record behind it was refused in TLS 1.3, and honest ones were answered. It was answered [if more followed](955-what-followed-a-hidden-record-excused-it.md), and [after a false start](956-a-false-start-looked-fresh.md) in TLS 1.2.
