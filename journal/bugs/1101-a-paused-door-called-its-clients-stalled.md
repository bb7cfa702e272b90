# 1101. A paused door called its clients stalled

**How it showed.** An independent check of the clients found it. A frontend or proxy was frozen for 11 s, under clients that never paused. On waking it ended their streams, and refused some uploads as `stalled`, which is not worth a retry.

**The cause.** `--read-timeout-ms` counted the door's own pause, during which a client can send nothing beyond its buffers.

**The fix.** The wait for a body, for a message, and for a stream's responses to be read is taken in eight steps, so a pause of any length uses up one. The watch over heads and unread responses allows for the time that it overslept,
and looks again a quarter of the timeout later. A client that has really stalled is cut off as before, or that much later after a pause.

The check's script then showed a second cause. A frontend called a request `stalled` that a paused proxy had half sent, and the proxy passed that on. A proxy relays only whole requests, so that is now `unavailable`.

**What is left.** Such a pause still ends a TLS handshake that is under way, on which no request has been sent. It may also end a proxy's link within a frame, and the proxy then asks again.

**The test.** All cases of `test_a_request_has_not_stalled_while_its_door_was_paused` and `test_a_stream_has_not_stalled_while_its_door_was_paused` in `tests/test_backed_up_clients.py` failed without the fix. Each also has a client that does stall.
`test_a_client_has_not_stalled_because_its_proxy_did` failed without the second mend.

**The attack.** An independent check froze a frontend and a proxy for 12 and 25 s under streams and half-sent requests. Every message got one response, and clients that really stalled were still cut off.
