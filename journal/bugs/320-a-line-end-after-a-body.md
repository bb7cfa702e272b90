# 320. A line end after a body drew a second response

**How it showed.** One request that was followed by a stray line end got its answer, and later a 408.

**The cause.** Any byte between two requests counted as the start of the second.

**The fix.** Line ends before a request are dropped before hyper, or the watch for stalls, sees them. It costs nothing.

**The test.** `test_a_line_end_after_a_body_draws_no_second_response` failed without the fix. The review's reproduction gets one response.

**The attack.** An independent attempt ran a fleet with TLS and tokens for a minute, while it froze frontends, a proxy and servers for 0.1 to 0.6 s, killed servers, and replaced certificates and tokens. It sent about 10,000 requests: plain, pipelined, compressed, in chunks, with `Expect`, and by gRPC calls and streams. No answer was wrong or came twice. The only ones over 60 ms late had line ends behind them ([586](586-a-line-end-lent-its-stamp.md)). 9,000 line ends after a body drew no second response.
