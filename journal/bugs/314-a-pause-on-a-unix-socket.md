# 314. A proxy on a Unix socket answered late after a pause

**How it showed.** Requests that expired while the proxy was paused were run, and answered 1.7 s late. The Python client's proxy is on such
a socket.

**The cause.** A Unix socket has no timestamps, so a request counted from when it was read.

**The fix.** Every socket now has a ledger of when it was last known to be empty (`arrival.rs`), and a Unix listener knows when it last
looked. With no stamp, a request that is found after a pause counts from the pause's start. So a fresh one may be [refused as
`overloaded`](316-deadline-said-untruly.md).

**The test.** `test_a_proxy_on_a_unix_socket_counts_a_pause` failed without the fix, on a new and on an open connection. In the review's
reproduction none of ten was answered late.

The first form of this fix counted a proxy's first connection from the proxy's start, which a rerun of the reproduction showed. That is mended, and
`test_the_first_request_on_a_unix_socket_does_not_count_from_the_proxys_start` failed before.

**The attack.** About 1,800 requests were sent to a real proxy on a Unix socket through freezes of 0.1 to 0.6 s: on new and open connections, pipelined, with `Expect` and with line ends behind them. None was answered over 60 ms late. One that is sent on an idle connection just as a drain closes it gets no response.
