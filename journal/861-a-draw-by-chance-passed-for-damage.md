# 861. A draw by chance passed for damage

**How it showed.** A model drew a number, and for one query in thirty that sent it into a branch which drew again. A sound server refused queries for that.

**The cause.** The second draw changed its generator, and [a fresh copy](840-a-change-that-a-model-makes-itself.md) did not take that branch for the same input.

**The fix.** A model with a branch or a loop and more than one random operator has only its tensors sealed. Before 840 that was so for every random model with a branch.

**What is left.** A flipped bit in such a model's operators gives wrong answers, and no probe shows it if its outputs vary. We cannot tell which block is a generator's, and no number of fresh runs is sure to take a rare branch.

**The test.** `test_a_draw_that_another_draw_decides_on_is_no_damage` in `tests/test_seals.py` failed without the fix. The test after it shows what is left, and is expected to fail.

**The attack.** It was only read, and no small way to close the rest was found. One way is untried: run each random operator alone in a model of its own, and leave only blocks of the sizes that change there out of the seal.
