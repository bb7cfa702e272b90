# 863. Quantised weights passed for text

**How it showed.** `deploy` refused a file of 7-bit weights that ended in the float 0.00845, as a secret.

**The cause.** Such weights are mostly letters, and about one float in 256 has a line's end in its last two bytes. That was [enough for text](515-some-text-passed-for-weights.md).

**The fix.** A line's end counts only if it is the last letter of a file under 16 KiB. The cost is that a longer secret in Latin-1, or with odd bytes, passes again.

**The test.** `test_quantised_weights_do_not_pass_for_text` in `tests/test_whole_models.py` failed without the fix.

**The attack.** A long secret in Latin-1 did pass, and [is refused again](946-a-long-secret-in-latin-1.md).
