# 209. A rotated audit log lost every later line

**How it showed.** After the log was moved and packed, reconstructions were served with their lines in no file. SIGHUP killed the frontend.

**The cause.** The file was opened once, and SIGHUP had no handler.

**The fix.** Before and after each line, the writer checks that the path still names its file, and opens it again if not. A line that races a rotation may so be in both files. A frontend with a log ignores SIGHUP. It costs a few system calls for each reconstruction, on the log's own thread.

**The test.** `the_audit_log_is_followed_through_rotation`, in `crates/frontend/tests/dispatch.rs`, failed before the fix. So did `test_a_frontend_with_an_audit_log_outlives_a_hangup`. The review's reproduction no longer shows it.

**The attack.** An independent attempt had two frontends share one log, which was moved, read and deleted 91 times with SIGHUP while servers froze.
Each of 321 reconstructions had its line.
