# 317. A waking frontend still refuses its backlog late

**How it showed.** After a freeze, requests with a `timeout` of 5 ms are refused late even if the freeze is not counted. In the review's
check, on a busy machine, they were about 35 ms late at the median.

**The cause.** One thread must accept, read and parse each request to find its `timeout`. See [197](../197-what-a-waking-frontend-does.md).

**The fix.** None at the time. See [560](560-the-hasty-go-first-after-a-freeze.md), which tried cheaper refusals and several threads, and lets the hasty go first.

**The test.** `test_a_frontend_that_wakes_refuses_its_backlog_at_once` in `tests/test_late_refusals.py` is expected to fail.

**The attack.** No fix was tried. The expected failure could pass by chance, and was mended (493).
