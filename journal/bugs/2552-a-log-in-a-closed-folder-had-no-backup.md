# An audit log in a closed folder had no backup

**Found by** the work on [2290](2290-audit-lines-died-with-their-frontend.md), which left it open.

**How it showed.** A frontend that could write its log but not the log's folder ended between the steps of `copytruncate`, and a line was lost. That is the usual reason for using `copytruncate`.

**Cause.** The second copy had only one place.

**Fix.** It then goes under the frontend's `--cache`, by the log's path. The place beside the log comes first, since containers that share a log share no cache. A frontend that is given no lasting place but the log itself has nowhere to keep a line that the rotation erases. Refusing to start would break those who rotate by moving, as release 0.4 told them to.

**Test.** The cases of `tests/test_audit_log.py` that may not write beside the log. We saw one fail without the fix.

**Cost.** That of 2290, for these frontends too.
