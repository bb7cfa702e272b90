# 1075. MLServer batched parity queries of unlike shapes

**How it showed.** An independent check of the clients and backends found it. With MLServer's own batching turned on, the right files never loaded, or all five servers of a fleet left service. A probe once got an output that was made from another's tiles.

**The cause.** A parity query's shape depends on its size. MLServer joins the data of whatever requests it has, and gives the batch the first one's shape.

**The fix.** A server has parity queries of only one size in its backend at a time, in the order in which they came. Triton batches only like shapes, so it is exempt, and so is a backend with `--backend-never-batches`.
The cost, which was not measured, is that a parity query may wait for one of another size.

**The test.** `test_parity_queries_of_different_sizes_are_never_in_a_backend_together` in `tests/test_wrong_backends.py` failed without the fix.

**The attack.** An independent check paused three batching MLServers three times under load. No exact answer or probe was wrong, and all came back within a second. A parity query that has timed out may still be in the backend when the next size goes in, but probes come before any query then.
