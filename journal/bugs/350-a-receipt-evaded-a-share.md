# 350. Made-up receipts evaded a tenant's share

**How it showed.** A tenant with a share of 0.1 took the whole fleet, and the others were refused.

**The cause.** A query that was being collected filled no lane, so the servers looked idle to every row of a batch. All were then handed
back and run.

**The fix.** Queries that are being collected count as lanes in use. That only changes what a tenant with a share is lent.

**The test.** `a_query_takes_as_much_room_with_a_receipt_as_without` in `crates/core/tests/frontend/collection.rs` failed without the fix.
In the review's reproduction the tenant ran 44 rows a second with receipts and 42 without.

**The attack.** On real processes, an independent attempt sent batches with made-up receipts and hung up within 12 ms, many times a second. The other tenant had all of its 154 queries answered.
