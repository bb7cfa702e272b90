# 666. Bytes that TLS hid made a request look fresh

**How it showed.** In an attack on 586, a client updated its TLS keys while it waited for a frozen process. A request with 200 ms was answered after 520, at a frontend and at a proxy, every time. Two bytes of a further record did the same.

**The cause.** The kernel keeps only the newest stamp. We believe it for a request with nothing behind it, and TLS showed us nothing.

**The fix.** An HTTP/1 socket follows where TLS records end (`records.rs`), and counts how much data they had room for. If we were given less, or the last bytes are half a record, something is taken to be behind the request.
At first only short records counted, so a client that padded a key update still got a late answer. Now a client that pads its records loses its stamp after a pause, and its time runs from the pause's start.

**The test.** `test_a_request_does_not_take_the_stamp_of_bytes_that_tls_hides` and `test_a_request_does_not_take_the_stamp_of_a_padded_record` in `tests/test_late_answers.py`, each seen to fail.
`test_a_request_in_tls_that_hides_nothing_keeps_its_own_stamp` covers honest clients.

**The attack.** At a real frontend with TLS 1.2 and 1.3, a stale request with part of a record behind it was refused. Requests that ended in a record of one byte or five, after an idle spell, were all answered.

**A further attack.** A record that was read with the handshake's end [was not counted](876-a-hidden-record-behind-a-first-request.md).
