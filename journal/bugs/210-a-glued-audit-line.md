# 210. An audit line was glued to a torn one

**How it showed.** After a full disk and a restart, the first reconstruction's line could not be read.

**The cause.** Only the process that tore a line knew that it had.

**The fix.** The writer reads the file's last byte before each line. Where it cannot, as with a pipe, it goes by its own last write.

**The test.** `no_line_of_the_audit_log_is_glued_to_one_that_an_earlier_process_tore`, in `crates/frontend/tests/dispatch.rs`, failed before the fix. The review's reproduction no longer shows it.

**The attack.** On real processes, two frontends shared one log, which was torn twenty times between their lines and rotated once. All 48 reconstructions had a readable line.
