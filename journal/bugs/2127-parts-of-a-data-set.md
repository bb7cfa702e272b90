# `eval` read the training images too

Found by reading the code. Only `train` beside `test` or `val` counted as a split, so with `valid` both commands read everything. Both now know the usual names, in any case. Test: `test_train_and_eval_each_keep_to_their_part`.

It costs nothing, since each command reads fewer photos.
