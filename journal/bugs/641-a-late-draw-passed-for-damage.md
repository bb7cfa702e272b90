# 641. A late draw passed for damage

**How it showed.** A model had a `Dropout` that only some inputs switch on. The first such query was refused, and took the version out of service on both of two servers until they had reloaded it.

**The cause.** A draw changes the operator's generator, which [is sealed](600-operators-are-sealed-too.md) unless the warm-up draws. Only a branch was thought able to put that off.

**The fix.** A random model also has only its tensors sealed if it has such a dropout, or if its sizes may depend on its input.

**The test.** `test_a_dropout_that_first_draws_for_a_query_is_no_damage` in `tests/test_seals.py` failed without the fix.

**The attack.** An independent attempt served dropouts and draws in branches, with no false alarm. But a flipped bit in such a model's other operators gave a wrong answer, so [840](840-a-change-that-a-model-makes-itself.md) replaced this rule.
