# 1100. Long messages that found no room ended their stream

**How it showed.** An independent check of the clients found it. One stream sent 1,000 tensors of 150 KB while the servers were paused. It ended with `RESOURCE_EXHAUSTED`, and about half got no response.

**The cause.** [A message that finds no room is skipped](323-a-stream-that-finds-no-memory.md), but the reader still failed if it had taken over 16 KiB of the next one. With long messages back to back, it nearly always has.

**The fix.** The reader keeps what it has taken, and each message in that is refused in its turn if there is still no room. So a stream may hold up to 1 MiB that `--max-buffered-mb` does not count.
That is its window, and its connection's account counts it, so the bound on all connections holds as before.

**The test.** `test_a_stream_goes_on_though_many_long_messages_in_a_row_find_no_memory` in `tests/test_backed_up_clients.py` failed without the fix.

**The attack.** An independent check sent 240 streams of long messages through a proxy whose memory was full, and got all 9,600 responses, where 2,015 were lost before. Directly at a frontend, some 200 connections that are all backed up still lose responses, as [the room for connections](../../docs/limits.md#limits) runs out and some are closed.
