# A limit on the size of files ended a frontend

**Found by** an independent test at 5a5d83cb.

**How it showed.** Under `ulimit -f`, the first reconstruction after the audit log reached the limit ended the frontend.

**Cause.** Such a write raises SIGXFSZ, which nothing handled.

**Fix.** Frontends and proxies handle it, so the write fails as on a full disk.

**Test.** The second case of `test_a_full_disk_leaves_no_part_of_a_line_in_the_audit_log`.

**Cost.** None, since the handler is set once.
