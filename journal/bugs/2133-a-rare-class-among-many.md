# Common classes hid an erased rare one

Found by an independent test of `train` at 5ad347da. With eight common classes, a parity model that kept none of the flagged photos passed, since the guard averaged over all classes but the commonest.

A class with under half of an even share is now also judged alone, by the upper end of its confidence interval, widened for the number of such classes. Judging every class alone would take the parity model from ordinary classifiers, which all have a hard class. Test: `test_common_classes_do_not_make_up_for_a_rare_one_that_is_erased`.

The cost is that such a bundle sends whole photos, or has no parity model. How often real models meet that was not measured.
