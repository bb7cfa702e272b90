# 7112. Lost known answers took `--compute-as` with them

**Found by** a review of the commands.

**How it showed.** With the answers' file gone, `record-answers` and `deploy` recorded for another processor without a word, and the scores moved.

**Cause.** Only that file held the setting.

**Fix.** The version's record holds it too.

**Test.** `test_a_version_keeps_its_processor_though_its_answers_are_lost`. Both cases failed before.

**Cost.** One optional field in the record.

**Left.** A command of release 0.6 drops the field, and a version that 0.6 recorded has none until it is recorded again.
