# 276. A masked class failed every query

**How it showed.** A model that masks a class with the lowest float had all of its queries refused as `model_failed`.

**The cause.** Any score beyond 1e30 counted as garbage, so that sums of scores would stay finite.

**The fix.** That bound now holds only for parity outputs, and for the models of codes that add scores up as they are, such as `sum`. The
default code works on probabilities. Any other finite score is passed on, and `train` refuses those codes for a model that gives such scores.

**The test.** `test_a_class_may_be_masked_with_the_lowest_float`. It failed without the fix, and the review's reproduction no longer shows
the bug.

**The attack.** An independent attempt served such a model through a real Triton and a real MLServer. The scores were the model's own, and `/classify` gave the masked class 0.
