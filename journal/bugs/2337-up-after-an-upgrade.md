# `up` did not start after an upgrade

Found by an independent test of upgrades at 5a5d83cb. The same `up --bundle model.onnx` that had run under release 0.4 exited, since a new bundle [decodes JPEGs whole](2124-whole-jpegs-by-default.md), and so has another digest than the stored version.

Without `--reduce-to`, `up` now serves a stored version that differs in nothing else, and says so. Any other difference is still refused, as it is by `deploy`. The cost is one more reading of the stored bundle at the start. Test: `test_up_starts_with_the_same_command_after_an_upgrade`.
