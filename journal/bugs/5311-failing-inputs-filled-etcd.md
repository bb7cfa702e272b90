# 5311. Failing inputs filled etcd, and most were never told

**Found by** independent tests at scale and of the known limits, at `db498c4a`.

**How it showed.** At 200 frontends, 0.3% of failing inputs filled etcd's quota, so that no rollback could be stored, and took a third of every frontend's core. Yet of 256 rows that failed in one batch, another frontend still rebuilt some.

**The cause.** Failures came at the pace of clients' traffic, and went through a store whose every write is kept and sent to every frontend.

**The fix.** They go through the servers, and the lists that stay in the store are paced ([5310](../5310-failed-inputs-travel-on-the-links.md), which has the cost).

**The tests.** Those in `crates/core/src/rumours.rs` and `crates/fleet/src/node/suspects.rs`, and `tests/test_failing_inputs.py`. Two tests in `crates/core/tests/frontend/evidence.rs` went by the store's list, and now go by what the core hands its driver.
