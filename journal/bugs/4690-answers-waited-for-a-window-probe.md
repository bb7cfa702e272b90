# 4690. Answers waited in the kernel for a window probe

**How it showed.** `test_bulk_clients_keep_their_connections[proxy-400-1]` failed once in the whole suite, after 223 s. A client had heard nothing for 60 s. We suspected the latest changes to the proxy's window and the frontend's backlog, but `a6eaa934`, from before them, fails in the same way.

**The cause.** The test reads its 400 clients in turn, so most leave their sockets full for long. Linux probes a closed window at intervals that double, up to two minutes. When such a client read at last, `ss` showed its socket empty, and up to 300 kB unsent in the proxy's. The window had opened to less than one segment, which on loopback is huge: for example `snd_wnd:47104`, `mss:52736`, `timer:(persist)`. The rest came only with the next probe. Each such wait left the later clients unread for longer, so one run waited 7, 14, 30, 30, 59 and then over 70 s.

**The fix is in the test.** Its clients ask for segments of 1,460 bytes, as on Ethernet. Its requests, limits and assertions are the same.

We ran eight to ten copies at once on 16 busy cores, most of them of a variant that reports each silence.

| Segments | Build | Runs | Failed | Seconds |
|---|---|--:|--:|---|
| Loopback's | `a6eaa934` | 3 | 1 | 127 to 276 |
| Loopback's | `7bfee317` | 10 | 1 | 63 to 256 |
| 1,460 bytes | `7bfee317` | 11 | 0 | 45 to 65 |

So few failures prove little, but the waits do. Four runs of each kind looked at the proxy's socket after every 2 s of silence. With loopback's segments, all four found it waiting to probe, 26 times in all, and each time with a window shorter than a segment. With short segments none did. Every run that was not given up got all of its responses.

**What remains.** A real client on loopback that leaves its socket full can wait about as long again for the rest. We did not shorten the doors' own segments, which would cost every large photo more packets. Two bare sockets did not show the wait in 200 tries, so we do not know all that it takes, and have no short test of it. The kernel was Linux 6.18.
