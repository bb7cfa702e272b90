# 515. Some text passed for weights

**How it showed.** A secret beside a model was taken in if it had a terminal's colour codes, or if the part that is looked at ended inside a letter.

**The cause.** Either made it [not text](441-a-secret-beside-the-model.md).

**The fix.** Both count as text, in `deploy` and in `train`.

**The test.** Two new cases of `test_a_secret_beside_the_model_does_not_pass_for_weights` failed before the fix.

**The attack.** Secrets in UTF-16, in Latin-1, or with a zero and a bell in them were still taken in. A file now also counts as text if it begins with UTF-16's mark or ends with a line's end,
and no more than one byte in twelve is odd, zeros aside. Three more cases failed before. Such a file with neither sign still passes, as [a binary secret](621-a-binary-secret-beside-the-model.md) does.

A second attempt found that [quantised weights could then pass for text](863-quantised-weights-passed-for-text.md).
