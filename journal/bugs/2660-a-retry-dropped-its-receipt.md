# A retry dropped its receipt, and so its version

**Found by** reading the proxy against its promise that a request keeps its first frontend's choice of version.

**How it showed.** With a canary at a half, we turned each request's first answer into `overloaded` on its way to a real proxy. The second frontend then often chose the other version. Each answer was still exact and marked with the version that made it, and a named version was kept.

**Cause.** A receipt carries the version. The proxy took it out of a call that was refused, to see whether there was one, and sent the retry without.

**Fix.** The retry shows the receipt, as a move does. The protocol is unchanged.

**Tests.** `test_a_request_that_is_retried_after_a_refusal_keeps_its_version` on real processes, and `a_call_that_is_asked_once_more_keeps_its_receipt_and_so_its_version`.

**Cost.** Such a retry first asks the servers in its receipt, which takes a round trip, or up to a quarter of its time if one has stalled. Rows that had finished are collected and not run again. This was not timed. A refusal that came before any job left has no receipt, and is retried as before.
