# 1094. An honest engine was put out of service for its labels

**How it showed.** An independent check found it while attacking [1070](1070-a-backends-labels-were-never-compared.md). An FP16 or INT8 engine with a top five as a second output left service within 3 s, whatever `--tolerance` said.

**The cause.** A label that survives a nudge of one level in each pixel was taken to be beyond all rounding. A converted engine rounds more widely than that, on a few inputs in a hundred.

**The fix.** With `--tolerance`, such an answer is replaced by the reference's, and counts against the backend only if most do. A count rises by one with each, and falls by two with each right answer. The first ten are excused, and do not shorten a probation.

The cost: with `--tolerance`, an old file that has the right floats and mislabels under two thirds of the images is not noticed, and those of its answers that are not compared leave as they are. It looks just like rounding.
To stay on probation for it would hold every honest converted engine to the CPU's speed. Without the flag nothing is excused.

**The test.** `test_an_engine_whose_rounding_flips_some_firm_labels_stays_in_service` in `tests/test_wrong_labels.py` failed before. `test_an_old_file_that_mislabels_few_images_is_noticed_despite_a_tolerance` is expected to fail.

**The attack.** An independent check got an old file off its probation ([1115](1115-an-old-file-got-off-probation.md)).
