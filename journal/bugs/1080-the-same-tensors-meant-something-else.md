# 1080. The same tensors meant something else

**How it showed.** An independent check of the operator's commands found it. A version that took BGR in place of RGB rolled out without `--new-tensors`, and 41 of 50 labels changed for a client that sent tensors. So did one that gave probabilities in place of logits.

**The cause.** Only names, types and shapes were compared.

**The fix.** What a version offers now includes its order of colours, the scaling of a float input, and its scores' form. The error lists all that is lacking. The cost is the flag for a fleet whose clients send only photos.
The classes' names are not compared, since a version may rightly add or mend them.

**The test.** The three cases of `test_nor_may_the_same_tensors_mean_something_else` in `tests/test_withdrawals.py` failed without the fix.

**The attack.** An independent check upgraded from the commit before, whose records have the shorter list. The way back to its versions was refused, and the way on from them went unchecked.
The list is now stored as `interface`, so the manifest is read for any older record. `test_a_shorter_list_of_what_a_version_offers_is_not_gone_by` failed without that.
