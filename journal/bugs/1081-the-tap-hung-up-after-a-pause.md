# 1081. The survey's tap hung up after a pause

**How it showed.** An independent check of the clients and backends found it. The tap was paused for 0.15 s under gRPC calls with 60 ms deadlines, and 81 of 1,000 patient calls on the same connection were lost.

**The cause.** The HTTP/2 library closes a connection on which twenty calls were cancelled before it took them. A frontend lifts that limit, and the tap did not.

**The fix.** The tap lifts it too, as it does the limit on streams.

**The test.** `test_a_watch_keeps_a_connection_whose_calls_expired_while_it_was_paused` in `tests/test_survey.py` failed without the fix.

**The attack.** An independent check repeated the pause, and none of 1,000 patient calls was lost.
