# 7224. An outage passed for lost known answers

**Found by** an independent test of the operator's tools at `ed0c19fc`.

**How it showed.** A version was moved while its old bundle store was not mounted. `deploy` warned, recorded new answers, and its scores moved.

**Cause.** Any failed read counted as a loss. `record-answers` and the move of a precedent had the same mistake.

**Fix.** A file is lost only if its place says that it is missing or damaged, and shows some bundle that was deployed there. Otherwise the command fails, unless it has `--refill`. A precedent is read before anything is written to the new place.

**Test.** `test_a_bundle_store_that_is_not_mounted_has_not_lost_them` and `test_a_move_does_not_go_on_without_a_precedent_that_it_cannot_read`. The change to `record-answers` has none.

**Cost.** A move from a place that is gone needs `--refill`, as the manual already said, unless its files were copied.
