# 242. A paused backend mixed two clients' rows

**How it showed.** After a timeout, a backend that batches ran the abandoned request together with the next, and one client's image changed another's exact answer.

**The cause.** The server took a request that it had given up on to be gone.

**The fix.** A timeout is a [break](228-a-backend-came-back-with-old-weights.md), so probes come before the next query. For a model whose rows can mix, one more goes first and its answer is thrown away, since it may share that batch. A healthy backend is therefore not called wrong.

**The test.** `test_no_query_follows_one_that_timed_out_into_a_backend_that_batches` in `tests/test_wrong_backends.py` failed without the fix. A review's reproduction had no changed answer in 12 pauses.

**The attack.** An independent attempt paused a real Triton that batches, past the timeout and under four clients, with a model whose rows mix. None of 1,402 answers was wrong, and the backend was never called wrong.
