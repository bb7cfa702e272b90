# 621. A model could take in a binary key that lay beside it

**How it showed.** A model that named `key.der` in its own folder as its weights was deployed.

**The cause.** [Only text](441-a-secret-beside-the-model.md) was taken for a secret.

**The fix.** **In part.** `deploy` and `train` also refuse a file that is hidden, is in a hidden folder or is named as keys are, wherever a link leads. The cost is that a model whose weights link into a hidden cache in
its own folder must be saved as one file first. A binary secret with a plain name is still taken in, with a note that names it. It can be byte for byte what a model's weights are, so only refusing
every model with weights in another file would end that, and PyTorch exports them so by default.

**The test.** `test_a_binary_secret_beside_the_model_does_not_pass_for_weights` in `tests/test_whole_models.py` failed without the fix. The test after it shows what is left, and is expected to fail.

**The attack.** An independent attempt deployed honest models with their weights in one file, in a file for each tensor, in a subfolder, and with the model itself in a hidden folder. All were taken. It did not try to pass a secret.

A second attempt tried two more signs on files that `onnx.save` wrote. A file that only its owner may read looks like a secret, but that is how ONNX 1.24 writes weights. And a file that the tensors do not cover looks wrong, but a second save appends to the first,
and left half of it unused. Either rule would refuse those honest models, and a stranger can guess that a key has 32 bytes.
