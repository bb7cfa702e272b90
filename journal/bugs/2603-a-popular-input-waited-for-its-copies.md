# 2603. A popular input waited for its copies

**Found by** an independent test with six real Tritons at 11ee8e25. Beside a patient batch that had a popular image three times, 27 of its 42 live queries were refused, and none of other images. So were 36 in a row while three Tritons were paused.

**Cause.** Its three jobs were taken by rows deep in servers' queues, or by hanging jobs of queries that had been answered elsewhere.

**Fix.** A query's jobs stop counting once its input has run. For an input that was answered lately, nor do those of queries with over twice the time.

**Tests.** `a_popular_input_does_not_wait_for_its_copies_in_a_patient_batch` and the next in `lost_backends.rs`.

**Cost.** An input that turns harmful just after an answer can have three jobs for patient queries and three for live ones.
