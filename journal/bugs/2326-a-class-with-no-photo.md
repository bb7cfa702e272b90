# A rare class with no photo was not guarded

Found by an independent test of `train` at 952d516f. A model of three classes got a parity model from photos of two, and 21 of 21 rebuilt photos of the third lost it at a confidence of 0.999. "Too few to tell" was noticed only if every class but one was empty.

A model of up to eight classes now gets no parity model if one has no photo. With any number of classes, it gets none if the rare classes of under ten photos lose all of their clear cases, which their wide confidence intervals used to excuse. The cost is the parity model in those cases, until such photos are added. Test: `test_nor_for_one_that_has_too_few_photos_to_be_judged_alone`.

**Still open.** With more classes, one that has no photo gets only a warning. Nothing can be measured of it, and a thousand held-out photos miss a third of a thousand even classes, so refusing would leave no such model a parity model. That case of the test is an expected failure.
