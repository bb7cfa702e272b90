# 491. A burst of small calls ended an honest connection

**How it showed.** A grpcio client had 2,195 calls open at a proxy that was at its limit, and sent 1,000 small ones during a pause. The connection was closed, and all 3,195 broke.

**The cause.** A client was hung up on if over 256 of its calls were turned away in one turn, since real requests were taken to be at least 256 bytes. Those of a model with a few features are not.

**The fix.** Refusals are counted against memory (490), and a client is hung up on only if that has no room. A stranger's limit is as it was.

**The test.** `test_a_burst_of_small_calls_that_finds_no_room_ends_no_call_that_is_open` in `tests/test_crowds.py`, seen to fail. In a rerun with grpcio every call got its response.

**The attack.** On real processes, old bursts kept long heads out ([581](581-old-bursts-kept-the-room-for-heads.md)).
