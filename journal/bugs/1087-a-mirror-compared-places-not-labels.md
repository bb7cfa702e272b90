# 1087. A mirror compared places, not labels

**How it showed.** An independent check of the operator's commands found it. The same model was deployed with its labels in another order. The mirror agreed on 50 of 50, the version was promoted, and all 50 labels changed. So it was with a wrong `--channels`.

**The cause.** It compared the classes' numbers, on rows that had been prepared for the old version.

**The fix.** The classes must have the same places, and the same names if the old version gave them any. The cost is `--force` for a version that renames or reorders them on purpose. A version with other colours or scaling [needs `--new-tensors`](1080-the-same-tensors-meant-something-else.md), and so cannot be mirrored.
A photo is still resized as the old version would have it, so a mirror does not show a change of `--resize`.

**The test.** The three cases of `test_a_mirror_goes_by_the_labels_that_clients_get` in `tests/test_trials.py` that only rename classes failed without the fix.

**The attack.** Our first fix went by names alone, and excused any that the new version lacked. An independent check had three bad versions promoted: with classes and names reordered together, with all names respelt and reordered, and with none. The test has each now.
