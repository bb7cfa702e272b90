# 666. Bytes that TLS hid made a request look fresh

**How it showed.** In an attack on 586, a client updated its TLS keys while it waited for a frozen process. A request with 200 ms was answered after 520, at a frontend and at a proxy, every time. Two bytes of a further record did the same.

**The cause.** The kernel keeps only the newest stamp. We believe it for a request with nothing behind it, and TLS showed us nothing.

**The fix.** An HTTP/1 socket follows where TLS records end (`records.rs`). If its last bytes are half a record, or one too short to be surely data, they count as something behind the request. After a pause, that also costs the stamp to a request whose own last record has five bytes or fewer. A client that pads a key update can still get a late answer, for itself alone.

**The test.** `test_a_request_does_not_take_the_stamp_of_bytes_that_tls_hides` in `tests/test_late_answers.py`, seen to fail. Real key updates were tried by hand.

**The attack.** At a real frontend with TLS 1.2 and 1.3, a stale request with part of a record behind it was refused. Requests that ended in a record of one byte or five, after an idle spell, were all answered.
