# Values that a model picks passed for its classes

Found by reading the code at 952d516f, for a lead that a detector's count of classes came from noise. [2120](2120-what-an-output-means.md) put an output in doubt if it follows `TopK` or `NonMaxSuppression`, but only if nothing else suggested a form. The softmax or the sigmoids of a model's five best logits were still five classes, of which the first always won.

Any such output is now in doubt. The cost is that a true classifier which pools by `TopK` after its last layer needs `--form`. Tests: the cases with `BEST_FIVE` in `test_train_and_deploy_read_a_model_alike`.
