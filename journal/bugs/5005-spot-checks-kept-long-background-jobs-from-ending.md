# 5005. Spot checks kept long background jobs from ending

**Who found it.** [4560](../4560-a-canary-on-full-servers.md) found that a test of this passed only on lucky seeds.

**How it showed.** Beside a quick model on three one-lane servers, background jobs of two seconds missed a deadline of 15 s in 11 seeds of 24, and up to 30% of them did. A trace showed one job stopped ten times while other servers stood idle. Nearly every stop was for one of the quick model's spot checks.

**The cause.** A check goes to a server with no job to stop, and otherwise to the one with the youngest. The frontend was wrong about both.
- A server said that it had a job to stop while it ran a check of 0.1 ms. That ended within the tolerance for reports, so it never said otherwise, and an idle server passed for a busy one.
- Jobs' ages were compared as of each server's last report. A job is reported as it starts, so all seemed equally young.

**The fix.** A server always reports that it no longer has a job to stop, which left 4 seeds of 24. Servers are ranked by when that job began, which left one.

**The test.** `background_jobs_of_seconds_end_beside_quick_queries_whatever_the_seed` plays all 24.

**The cost.** Up to one more report to each frontend when a server's last yielding job ends.

**Not mended.** The other test that 4560 names, of a small tenant beside a flood, is over its limit in 4 seeds of 24. In the worst, the flood was starved of lanes at one frontend, and there looked no larger than the small tenant. That needs another measure of a tenant's size.
