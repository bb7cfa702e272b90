# 5420. A model in a bucket took another's weights

**Found by.** An independent test of the connectors at bcf0bbb2.

**How it showed.** A renamed `last-week.onnx` in S3 was served with the weights of the `model.onnx` beside it. From a disk the same files were refused.

**The cause.** That check looks for the model which the weights are named after, and we did not copy it.

**The fix.** The copy has that model too, if a listing shows it.

**The test.** `test_a_model_does_not_take_the_weights_of_another_beside_it`.

**The cost.** One more listing, only for a model that was renamed.
