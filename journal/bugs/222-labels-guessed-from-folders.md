# 222. `train` guessed labels from the folders' order

**How it showed.** Where a few classes were out of alphabetical order, 84 of 300 exact answers had another class's name.

**The cause.** The order was accepted if half of all the photos fitted it.

**The fix.** Each folder is judged alone, on 9 of its photos or 60 if in doubt: the model must give most of them that folder's class.
Otherwise classes are numbered, and a warning asks for `--labels`. It costs those inferences, and a model that is mostly wrong on any one
class now needs `--labels`.

**The test.** `test_folders_name_the_classes_only_if_the_model_bears_out_each`. It failed without the fix, and the review's reproduction no
longer shows the bug.

**The attack.** An independent attempt only read this fix, and found no way to a wrong label. The reported `base_top1` still went by the folders' order, until [623](623-accuracy-against-folders-out-of-order.md).
