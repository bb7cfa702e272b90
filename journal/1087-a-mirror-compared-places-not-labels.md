# 1087. A mirror compared places, not labels

**How it showed.** An independent tester of the operator's commands found it. The same model was deployed with its labels in another order. The mirror agreed on 50 of 50, the version was promoted, and all 50 labels changed. So it was with a wrong `--channels`.

**The cause.** It compared the classes' numbers, on rows that had been prepared for the old version.

**The fix.** Where both versions name their classes, the names must agree. A name that the new version lacks goes by its place, so a spelling can be mended. A version with other colours or scaling [needs `--new-tensors`](1080-the-same-tensors-meant-something-else.md), and so cannot be mirrored.
A photo is still resized as the old version would have it, so a mirror does not show a change of `--resize`.

**The test.** The first case of `test_a_mirror_goes_by_the_labels_that_clients_get` in `tests/test_trials.py` failed without the fix.
