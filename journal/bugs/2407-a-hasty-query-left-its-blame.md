# 2407. Restarts still confined a tenant whose queries had no time for a second job

**Found by** a review of what [2207](2207-restarts-confined-an-innocent-tenant.md) had left.

**Cause.** A loss is forgiven once another backend has run that input. A query that had ended got no such job.

**Fix.** If it had a server left, its input gets that job afterwards, with no client. It leaves by the usual way, so quarantines, shared jobs and the servers kept back all hold. The only tenant is never confined, and gets none.

**Test.** `nor_do_they_if_its_queries_have_no_time_for_a_second_job`.

**Cost.** With several tenants, a harmful query with a short deadline can end two backends where it ended one. Its limit of three is unchanged.
