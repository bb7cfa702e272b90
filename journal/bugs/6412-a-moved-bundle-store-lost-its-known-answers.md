# 6412. A bundle store that was moved whole lost its known answers

**Found by** an independent test of [6402](6402-a-lost-precedent-moved-the-scores.md). The bug itself is older.

**How it showed.** A version was deployed with `--compute-as=sse`. Its bundle store was renamed, and it was deployed again to the new name. `deploy` called its known answers lost and recorded others, and a running server's scores moved by 0.0056.

**Cause.** `deploy` looked for them only in the place that the store remembered.

**Fix.** If that fails, it looks in the place that it was given. Their SHA-256 shows that they are the same.

**Test.** `test_a_bundle_store_that_is_moved_whole_keeps_the_known_answers`.
