# 623. Accuracy was measured against folders that were out of order

**How it showed.** `train` said that a model was right on 58% of photos, all of which it classed rightly. `eval` did the like.

**The cause.** Both took the folders' alphabetical order for the classes'. [222](222-labels-guessed-from-folders.md) checked that order only before it named classes, and `train` went by it even when it was given `--labels`.

**The fix.** Folders that are named after the labels are those classes. A guessed order counts only if the model gives most photos of every folder that folder's class. Otherwise the accuracy is unknown,
and so it is for a model that is mostly wrong on one class, until its labels are given.

**The test.** `test_accuracy_is_not_measured_against_folders_that_are_out_of_order` in `tests/test_train_folders.py`, and `test_folders_in_alphabetical_order_are_classes_only_if_the_model_bears_out_each` in `tests/test_eval.py`. Both failed without the fix.

**The attack.** An independent attempt ran `eval` on folders in the right order, and got the accuracy that it had got before. It did not run `train`.
