# 514. Strangers took the room for long heads

**How it showed.** 610 connections with no token and unfinished heads had every tenant's long head refused as `overloaded`.

**The cause.** [Long heads](490-long-heads-and-refused-calls-took-memory.md) came out of one pool.

**The fix.** Connections that have shown no token have 16 MiB of their own. **Left open until [582](582-the-oldest-stranger-makes-room.md):** the first head on an HTTP/1 connection must be read before its token is known, so if it is over 8 KiB, strangers can have it refused.

**The test.** `test_strangers_long_heads_leave_room_for_a_tenants`, in `tests/test_strangers.py`, failed before the fix.
