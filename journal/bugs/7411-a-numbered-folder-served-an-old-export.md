# 7411. A numbered folder served an old export

**Found by** an independent test of the tools at ed0c19fc.

**How it showed.** `runs/20270110` held weights and a `model.onnx` from an earlier epoch. `deploy` served the latter, and 13 labels of 20 were not the model's.

**Cause.** Triton's layout was tried before the rule that weights go before an export beside them.

**Fix.** A folder with a configuration and weights is never Triton's.

**Test.** `test_a_number_does_not_put_an_old_export_before_the_weights`.

**Cost.** None. To serve such an export, name the file.
