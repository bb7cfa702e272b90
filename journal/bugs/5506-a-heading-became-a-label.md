# 5506. A heading became one of CLIP's labels

**Found by** an independent test of [the fix for labels](5410-labels-from-a-guessed-column-or-order.md), at `afb6c6b1`. It was never released.

**How it showed.** A table headed `german,english`, with `--labels-column 2`, was served with `english` as a label, which took a share of every photo's probability.

**Cause.** A column that is given by its number has a heading only if tailcut knows the word. For a classifier the count of classes finds the mistake out, and these models have no count.

**Fix.** For them, a table of nothing but text is refused unless its column is named by its heading. The test is a case of `test_clip_chooses_between_labels_in_the_users_sentence`.

**Cost.** Such a table with no heading needs one.
