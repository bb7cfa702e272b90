# 1118. A file took the place of an audit log's pipe

**How it showed.** An independent check found it while attacking [1110](1110-an-audit-log-kept-an-old-pipe.md). A pipe that had never had a reader was away for half a second. The frontend made a file there, which the reader then removed with nine lines in it.

**The cause.** The new loop that waits for a reader opened the path as it would a file.

**The fix.** Nothing is made where a pipe was.

**The test.** `test_an_audit_log_follows_a_pipe_that_is_made_anew` in `tests/test_blocked_logs.py` now leaves the pipe away for a second, and failed without the fix.

**The attack.** Every line reached an independent check's reader, whether the pipe was away before its first reader or after one.
