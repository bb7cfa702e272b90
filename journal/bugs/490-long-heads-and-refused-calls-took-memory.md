# 490. Long heads and refused calls took gigabytes

**How it showed.** An attempt to break the bound on open calls (292) opened 12,000 connections to a proxy, which asks for no token. With an HTTP head of 60 kB on each it took 1,379 MiB. With 200 gRPC calls on each, nearly all refused, it took 2,175 MiB.

**The cause.** Only bodies and responses were counted. A head is kept while its request is open, and hyper keeps room for the most calls that a connection has had at once, refused or not.

**The fix.** All connections share 32 MiB for long heads and for bursts of refusals. The same floods now peak at 129 and 222 MiB. The cost: whoever fills that gets others' long heads refused, and a gRPC client disconnected if it then has more calls turned away at once than it has open.

One part was left open, and [580](580-connections-held-what-nobody-counted.md) mends it. With long gRPC heads and a frame left unfinished, the flood fell only from 1,522 to 986 MiB. Those bytes are in the HTTP/2 library's buffers, which we cannot see into, and nothing was tried for them. By reading, the room that it keeps after a burst of accepted calls is not counted either.

**The test.** `test_a_crowd_takes_a_bounded_part_of_the_memory` in `tests/test_crowds.py`. All three cases were seen to fail without the fix.
