# 6406. `train2017` was taken for a class

**Found by** an independent test of the fix in [5414](5414-confidence-from-memorised-photos.md).

**How it showed.** Given `train2017` beside `val2017`, `train` calibrated on photos from both, most of which the model had learned. `eval` read both too.

**Cause.** Only a folder whose whole name was `train`, `val` or the like counted as a part.

**Fix.** Folders are parts of one data set if their names differ only in such a word. So `bullet train` and `test tube` stay classes. Plain names win, and otherwise the last set does, as 2017 over 2014.

**Tests.** `test_a_data_sets_own_training_part_is_never_measured_on`, `test_classes_that_are_named_like_parts_stay_classes`, and `subfolders_are_classes_by_label_by_number_or_by_order`.

**Left.** A bucket of over 20,000 photos is sampled across such parts, so its `val2017` gets only its share. Nothing can show that a plain folder's photos were learned.
