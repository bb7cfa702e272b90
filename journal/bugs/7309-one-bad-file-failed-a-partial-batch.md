# 7309. `allow_partial` did not spare a batch with one file that is no photo

**Found by** an independent trial as a new user at db498c4a.

**Cause.** Only a row that had been dispatched could have an outcome of its own.

**Fix.** With `allow_partial`, a file that is damaged, too large or no photo keeps its place as a refused row, and `row_reasons` says why. That holds whether its header, the frontend's decoder or a lane finds it out. A trial does not count it as a miss. A batch of nothing but such files fails as before.

**Test.** `test_allow_partial_spares_a_batch_whose_other_files_are_bad`.

**Left.** A photo that is too late to be decoded still fails its batch, since no row leaves before the last is decoded. An album does not have that limit.

**A lead that did not repeat.** A raw tensor that begins as a JPEG or a GIF does was said to have been refused as a damaged photo. At `/infer` a row is told from a file by its length, and `test_a_tensor_that_begins_as_a_photos_file_does_is_a_tensor` passes with and without these changes.
