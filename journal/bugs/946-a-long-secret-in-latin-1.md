# 946. A long secret in Latin-1 passed for weights

**How it showed.** `deploy` took in 23 kB of tokens with German comments, though the documents said that no text is taken.

**The cause.** [The end of a long file no longer counted](863-quantised-weights-passed-for-text.md), and that was its only sign of being text.

**The fix.** A long file also counts as text if its first 16 KiB have a line's end, no control byte that text lacks, and no more than one odd byte in twelve. So many weights, if they go as low as a line's end, have other low values too.

**What is left.** Text that is not plain UTF-8 still passes if it is mostly in another alphabet, if it is long and has control bytes, or if it is short and does not end a line. The README and SECURITY.md now say that such text may pass.

**The test.** The case `long latin-1` of `test_a_secret_beside_the_model_does_not_pass_for_weights` in `tests/test_whole_models.py` failed without the fix.

**The attack.** We deployed 21 kinds of made-up weights of 4 to 32 bits, and the new rule refused none. Four were refused by the older rule for plain UTF-8, since they were so narrow that every byte was a letter or the end of a line. No new secrets were tried.
