# 281. A share refused a large batch for ever

**How it showed.** On an idle fleet of 40 lanes, a tenant with a share was told `overloaded` for every batch of 64 rows.

**The cause.** Rows beyond the share were refused, and a request was taken whole only if it fitted in the idle lanes.

**The fix.** If its tenant has nothing else unanswered, a batch's other rows wait and take turns within the share, until
too little of their time is left. Taking it whole would have filled every queue, against the other tenants. A flood is
still refused at once.

**The test.** `a_batch_that_is_larger_than_its_tenants_share_takes_turns` in `crates/frontend/tests/dispatch.rs` failed
before. In a review's reproduction ten batches of ten were exact.
A test in `tests/test_neighbours.py` asked that only ten rows of a batch be answered. It now asks that only ten be sent at
first, and that all be answered.

**The attack.** On real processes, a tenant with a share of 0.01 sent batches of 64 back to back for 8 s. All 19 were answered, and so were another tenant's 251 queries of 200 ms.
