# 274. The survey's relay lost requests

**How it showed.** It lost up to 320 of 700 requests in a stall, hung gRPC past 200 streams, dropped half-closed requests and rewrote `:authority`.

**The cause.** It kept the defaults of the system and of its HTTP library, and named the server by rewriting each request.

**The fix.** It raises its limit on open files, sets none on streams, and allows half-closing. Each connection has its own to the server, which is dialled whatever the request names. The cost: it cannot tell an HTTP/1 client that has gone from one that has only stopped sending, so such a request runs to its end.

**The test.** Three tests in `tests/test_survey.py`, which use the fixture `tapped`, failed before the fix. None of the review's three reproductions shows it now.

**The attack.** An independent attempt read this fix and reran the three reproductions. It found no fault.
