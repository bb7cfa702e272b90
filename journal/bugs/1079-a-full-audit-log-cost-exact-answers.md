# 1079. A full audit log cost exact answers

**How it showed.** An independent check of the core found it. With the audit log's disk full, `parm` refused 14% of queries as `deadline` within 35 ms of their 500, on healthy servers.

**The cause.** The core ends a query when it releases a reconstruction. Only then was its line found to be unwritable, and the core never learned of that.

**The fix.** While the log is stuck or its last write has failed, new queries are `exact_only`. The writing thread tries the failed line again until there is room.

**What is left.** The reconstructions that are under way when the log first fails are still refused.

**The test.** `test_a_full_disk_under_the_audit_log_costs_no_exact_answer` in `tests/test_blocked_logs.py` failed without the fix.

**The attack.** An independent check removed and restored the log's folder three times under load, with a server paused each time. Every reconstruction had its line, and rebuilding resumed. Up to 26 queries in 600 were refused during each fault under `parm`, and 2 under `auto`.
