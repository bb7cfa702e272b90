# 1040. No room was called a deadline

**How it showed.** An independent check of serving under load found it. On full servers, queries with a `min_confidence` were refused as `deadline` after 12 to 45 ms of their 100.

**The cause.** Such a query had a smaller job for want of room, and declined its answer. If there was still no room for its own job, the reason given was always `deadline`.

**The fix.** It is `overloaded` while its own job would still have had time.

**The test.** `one_that_declines_its_smaller_jobs_answer_is_told_that_there_is_no_room` in `crates/core/tests/frontend/busy.rs` failed before.

**The attack.** An independent check only repeated the case, and it held.
