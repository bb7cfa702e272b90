# 1110. An audit log kept a pipe that had been replaced

**How it showed.** An independent check of the operator's commands found it. The reader of a named pipe restarted and made it anew. Every reconstruction was then refused, until the frontend restarted.

**The cause.** Only a plain file was [followed when it was rotated](209-a-rotated-audit-log.md).

**The fix.** Whatever else is at the path is opened. A pipe that has only gone is waited for, so that no file takes its place.

**The test.** `test_an_audit_log_follows_a_pipe_that_is_made_anew` in `tests/test_blocked_logs.py` failed without the fix.

**The attack.** An independent check replaced a pipe that had never had a reader, and the frontend went on waiting for one. It now looks again four times a second, and the test has that case too.
A write that is blocked on a full pipe still waits for that pipe's reader to read or to leave.
