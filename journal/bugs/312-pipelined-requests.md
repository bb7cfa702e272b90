# 312. Pipelined requests were answered late, and dropped at SIGTERM

**How it showed.** With no fault, the last of six pipelined requests was answered up to 81 ms after its deadline. Those that expired in a
freeze were run. A drain answered only the first.

**The cause.** A pipelined request counted from the response before it, and a draining frontend closed each connection after its next
response.

**The fix.** Hyper now gets one request at a time (`hangup.rs`, `http1.rs`), so each has the arrival of its own bytes. The kernel's stamp is
believed only for a request with nothing behind it, not even the connection's end. A drain closes a connection only when nothing waits on it
that came in time. Requests are still run one after another, so the tail of a long pipeline is refused where it was answered late, and a
refusal can wait behind a more patient request.

**The test.** The tests of pipelines and stamps in `tests/test_late_answers.py` failed without the fix. The review's checks of pipelines,
drains and mixed faults found no late answer and no dropped request.

**The attack.** An independent attempt sent pipelined HTTP, gRPC calls and streams over TLS through freezes of 4 ms to 2.3 s, on busy cores. About 13,000 requests got one response each, and no connection broke. It did not measure lateness. `Expect: 100-continue`, HTTP/1.0 and bodies in chunks with trailers, cut at every byte of their end, were served rightly, at a proxy too. A second, on real processes, did measure it (320), and found no pipelined answer late.
