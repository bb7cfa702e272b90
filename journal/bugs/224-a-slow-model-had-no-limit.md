# 224. A slow model had no limit on its reconstructions

**How it showed.** With a 100 ms model, a 90 ms timeout and `--most-rebuilt 0`, every answer was rebuilt.

**The cause.** The limit was charged only for a smaller job that ran in place of the query's own, and not for one that
ran beside a hopeless one.

**The fix.** Every reconstruction is charged as it is released, unless it is for a fault: its server is silent or gone,
or its job had time and took longer than the model nearly ever does. That also covers a query that was late for its
queue. `parm` is left as published. The cost is that a model which is too slow for its deadline now misses, where it was
answered approximately. `--most-rebuilt 1` gives the old behaviour.

**The test.** `only_so_many_answers_are_rebuilt_for_a_model_that_is_too_slow` in
`crates/core/tests/frontend/evidence.rs` failed before, and the test after it holds that faults are not limited. A
review's reproduction no longer shows the bug.

**The attack.** An independent attempt slowed every simulated server by 1.7, 2 and 3 times, beside 1% of stalls. At most 0.6% of queries were rebuilt with `--most-rebuilt 0`, and 3.4% with 0.05, so the limit held. But the fix left [jobs that could not be used](553-smaller-jobs-that-could-not-be-used.md).
