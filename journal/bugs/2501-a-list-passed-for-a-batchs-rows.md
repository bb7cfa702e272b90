# A list passed for a batch's rows

**Found by** an independent test at e63038ca.

**How it showed.** Three photos with one box each were answered `exact`, with every box said to be in the first photo.

**Cause.** Each row runs alone, and outputs whose first side was 1 were stacked. A list of one box has that shape too.

**Fix.** An output is a list if it comes from `NonMaxSuppression`, `NonZero`, `Compress` or `Unique` on the input's values, unless its first side is fixed at 1 or has the batch's name. A batch that wants one is refused, as it was for any other count of boxes. Names alone would refuse sound models, since some exporters give every side its own.

**Test.** `test_a_list_is_not_taken_for_a_batchs_rows_if_each_image_adds_one_to_it` failed before.

**Cost.** A batch is refused too if such an output has one row for each image under another name. A pick inside a loop, a branch or a function is not followed.
