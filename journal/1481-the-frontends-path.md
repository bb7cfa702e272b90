# 1481. The frontend's path

**HTTP/1 on `httparse`.** Hyper's server was built anew for each request, so that we knew where each began, and a second parser looked at requests before it. One connection of hyper's for all requests would keep 16 kB of buffers while idle, and read on into the next request.
Now one parser does both, and a body that has come is read once, into a buffer of its own size.

**The pulse** beats every 2 ms only while some connection needs it: gRPC, a Unix socket, a new connection, or one that has pipelined. We thought of stopping it for those too, and asking the scheduler how long the thread had waited.
That misses a virtual core which is slow to wake, and would let a late answer out.
