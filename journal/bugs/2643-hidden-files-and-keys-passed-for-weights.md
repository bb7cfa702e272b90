# 2643. Hidden files and keys passed for weights

**Found by** a check of SECURITY.md against the code at 11ee8e25. Release 0.4 did not have it.

**How it showed.** `deploy` copied `m.onnx.key`, `.onnx_key` and `.secrets/model` into the bundle store, if they were binary and a model beside them named them as its weights. SECURITY.md says that no hidden file or key is taken in.

**Cause.** The list of names that exporters give had replaced the list of names that secrets have. But it takes any name with `.onnx` in it, and looks at no folder's name.

**Fix.** A file must pass both lists.

**Test.** Six more cases of `test_a_binary_secret_beside_the_model_does_not_pass_for_weights`, which failed before.

**Cost.** None on a query's path. Weights in a hidden folder below the model's are refused, as in release 0.4.
