# 861. A draw by chance passed for damage

**How it showed.** A model drew a number, and for one query in thirty that sent it into a branch which drew again. A sound server refused queries for that.

**The cause.** The second draw changed its generator, and [a fresh copy](840-a-change-that-a-model-makes-itself.md) did not take that branch for the same input.

**The fix.** At first a model with a branch or a loop and more than one random operator had only its tensors sealed, and a flipped bit in its operators gave wrong answers.
Now the server runs each random operator in a small model of its own, and notes the size and the first word of each block that changes there. That word is the address of the operator's class's methods, or a dropout's seed.
Only blocks that look the same leave the real model's seal. It costs the load of that small model for each copy.

**What is left.** A random operator's own attributes lie beside its generator, and so are not sealed, as in any random model. Nor is another block of eight bytes that equals a dropout's seed.
If a draw decides whether some other operator changes itself, a sound server still refuses that query and reloads. For a regular expression in a model with several draws, that is new. No number of fresh runs is sure to take a rare branch.

**The test.** `test_a_draw_that_another_draw_decides_on_is_no_damage` in `tests/test_seals.py` failed without the first fix, and the test after it has every other kind of draw.
`test_no_answer_leaves_with_a_fault_beside_a_draw_that_another_decides_on` was expected to fail, and now passes. `test_nor_is_a_write_to_its_weights_that_a_draw_decides_on` shows what is left, and is expected to fail.
