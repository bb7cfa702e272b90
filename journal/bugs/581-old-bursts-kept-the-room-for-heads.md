# 581. Old bursts of refusals kept the room for long heads

**How it showed.** A review doubted it (511), and it was so. After 400 connections had each had a burst of calls turned away, a request with a long head was refused for as long as they stayed.

**The cause.** Both came out of the same 32 MiB, and the HTTP/2 library does keep a burst's room for the connection's life.

**The fix.** Each has its own 32 MiB, within [the limit for all](580-connections-held-what-nobody-counted.md). A connection with a request under way is no longer hung up on because others have filled that.

**The test.** `test_old_bursts_of_refused_calls_leave_the_room_for_long_heads` in `tests/test_crowds.py`, seen to fail.

**The attack.** An independent attempt read this fix and ran its test on busy cores. It tried no other way.
