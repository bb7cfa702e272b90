# 2152. Failing rows held a whole queue

**How it showed.** An independent test of the core at 5ad347da had one server in each of three zones. After three rows that gave NaN, a good background query took 30 s in place of 10 ms.

**The cause.** A failed row needs a second server. The one that it had tried still counted as its zone's, so it waited half of its time before it could leave. Only the first three of a queue are offered a lane.

**The fix.** A zone suffices only if it has a server that this job may use. Tasks that have tried a server queue apart from those that can use any.

**The cost.** None that we know of.

**The tests.** `rows_that_need_another_server_…` and `a_row_that_has_tried_every_server_…` in `crates/core/tests/frontend/waiting.rs`.
