# 525. A late write could leave a node's old report in the store

**How it showed.** We put an earlier report back under a server's lease, as a paused member of etcd might on waking. `status` went on calling the server behind, and a rollout would have waited for it. Pausing real members did not bring it about.

**The cause.** A node wrote its keys again only if they were missing or held a goodbye.

**The fix.** It also does if they have its own address and are not what it last wrote.

**The test.** `test_a_report_that_a_late_write_has_replaced_is_written_again` in `tests/test_catching_up.py`. It failed before.

**The attack.** This fix also mended what `test_a_report_that_came_back_from_a_backup_is_written_again` plants, so that test proved nothing of a restore. It now plants a namesake's report, and shows first that a renewal leaves it alone. It fails if a node does not write again after reading the store afresh.

A second attempt had a relay hold back a real server's report through a rollout, and deliver it afterwards. `status` showed the old report, and the true one half a second later.
