# 515. Some text passed for weights

**How it showed.** A secret beside a model was taken in if it had a terminal's colour codes, or if the part that is looked at ended inside a letter.

**The cause.** Either made it [not text](441-a-secret-beside-the-model.md).

**The fix.** Both count as text, in `deploy` and in `train`.

**The test.** Two new cases of `test_a_secret_beside_the_model_does_not_pass_for_weights` failed before the fix. Nobody else has tried to break this mend.
