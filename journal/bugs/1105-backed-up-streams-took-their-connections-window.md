# 1105. Backed-up streams took their connection's window

**How it showed.** An independent check of the clients found it. Two streams on one connection each had over 1,024 patient requests at a proxy whose frontend was paused. A call with a `timeout` of 60 ms on that connection was called `stalled` after 10 s.

**The cause.** A stream at its limit is left unread, and keeps its part of HTTP/2's window. A call's window and the whole connection's were both 1 MiB, so the other call's body could not come.

**The fix.** A connection's window is 16 MiB. A process has room for only eight streams with 1,024 requests each, and they take half of that. A connection may now hold that much unread, which its account counts towards the bound on all connections.

**The cost.** That bound is reached sooner. Forty connections with twenty backed-up streams each took a proxy to 360 MB, and most of them were closed.

**What is left.** Once a process has no room for more calls, every stream takes one request at a time, and sixteen that are backed up still take all of their connection's window. With no bound on the window, a connection with enough of them would be closed
for its memory. Reading on and refusing would take flow control from clients that rely on it, and requests with no `id` must be refused in order.

**The test.** `test_streams_that_are_backed_up_hold_up_no_other_call_on_their_connection` in `tests/test_backed_up_clients.py` failed without the fix. The last test there shows what is left, and is expected to fail.

**The attack** showed that the wider window lost responses, so [1099](1099-a-wider-window-lost-responses.md) undid it. This bug is open, and both tests are expected to fail.
