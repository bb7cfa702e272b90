# 955. What followed a hidden record excused it

**How it showed.** A TLS client sent a request with 500 ms to a frozen frontend, and an empty record 600 ms later. Once the frontend had woken, it sent another such record, a line's end or its next request. The stale request was answered.

**The cause.** [Hidden bytes](666-tls-hid-what-lent-its-stamp.md) counted only if nothing else followed the request, and only if the very last bytes had come before its stamp.

**The fix.** Any bytes that TLS may have hidden cost a request its stamp, whenever they came. That matters only after a pause. A client that updates its keys while it waits, or whose next request is half read, then has its time run from the pause's start.

**The test.** `test_what_follows_a_hidden_record_does_not_excuse_it` in `tests/test_late_answers_in_tls.py` failed without the fix.
