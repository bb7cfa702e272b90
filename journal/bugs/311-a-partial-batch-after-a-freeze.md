# 311. A partial batch was answered after a freeze

**How it showed.** A frontend that woke from a freeze answered batches with `allow_partial` over a second late, with the rows that had come
before it.

**The cause.** Each row was held to the deadline, and the response as a whole was not.

**The fix.** One rule for every answer. A request has a `Due`, which its service sets, and the task that writes the answer looks at it first
and sends a refusal if it is late. For gRPC that meant moving hyper's futures for each call into the connection's own task, with the work on
a task of its own. A partial answer leaves only when its last row is given up on, so those rows are now given up on a thirty-second of the
timeout sooner. An answer that only this last look refuses is still counted as answered in the metrics.

**The test.** `test_a_partial_batch_is_not_answered_after_a_freeze` in `tests/test_late_answers.py` failed three times of three without the
fix. In the review's reproduction, none of 120 batches that met a freeze was answered.

**The attack.** About 900 batches with `allow_partial` were sent over HTTP to a real frontend and a proxy, through freezes of 0.1 to 0.6 s and killed servers. None was answered over 60 ms late, which is as fine as that client could measure.
