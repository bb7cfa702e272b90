# 956. A request that made a false start looked fresh

**How it showed.** 39 TLS 1.2 clients each sent a request with 3 s right behind the end of their handshake, to a frozen frontend, and an empty record 3.1 s later. All were answered.

**The cause.** A socket that is awaited takes its thread's pulse as proof that nothing had come by then. But all of a TLS 1.2 handshake is read on the thread of handshakes, which may wake later than that pulse.

**The fix.** Waiting on that thread proves nothing. Unless such a request can keep its own stamp, its time runs from the last read of the handshake, about a round trip too soon.

**The test.** `test_a_request_that_makes_a_false_start_counts_from_when_it_came` in `tests/test_late_answers_in_tls.py` failed without the fix. It also shows that an honest false start keeps its stamp.
