# 2263. `status --check` ignored disputes and damaged records

**Found by** an independent test of the operator's tools at 952d516f.

**How it showed.** It exited 0 while 50 of 50 queries were refused, both when the only two servers were in dispute and when one of two models had a damaged record. A damaged list of fences passed too.

**Cause.** It counted fences but no accusations, and only the damage that stops commands.

**Fix.** It fails if accusations leave a version no server, or one while two must agree. It also fails on any damage that stops a new node. A stray file among the records is still only a warning.

**Tests.** The last two in `tests/test_status_check.py`, which failed before.

**Cost.** None, since `status` had read all of this already. A fleet of two or three servers fails the check for as long as a dispute lasts.
