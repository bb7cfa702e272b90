# 441. A model could take in a secret that lay beside it

**How it showed.** A model that named a token or a key in its own folder as its weights was deployed. A download often lands in such a folder.

**The cause.** Entry 293 judged a file only by where it is, and left the rest to a note and to the guide.

**The fix.** `deploy` and `train` refuse a file whose first 16 KiB are text, with at least nine different bytes. Tokens, keys in PEM and settings
are text, and weights are not. A name proves nothing, since exporters name files after tensors. For a secret in a binary file, see
[621](621-a-binary-secret-beside-the-model.md).

**The test.** `test_a_secret_beside_the_model_does_not_pass_for_weights` failed without the fix.
