# 860. Damage passed for a model's own change

**How it showed.** A model had written to its running means. A bit was then flipped in a bias of the same size, and the server gave a wrong exact answer.

**The cause.** [A fresh copy](840-a-change-that-a-model-makes-itself.md) changed the means again, though they had left the first copy's seal. Blocks are matched by size, so they covered for the bias, which left the seal too.

**The fix.** A copy keeps the inputs that took blocks out of its seal, and the fresh copy runs those first. Each took out a block or more, so there are few. It costs those runs, whenever a fresh copy is loaded.

**The test.** `test_a_flipped_weight_does_not_pass_for_one_that_the_model_wrote_to` in `tests/test_seals.py` failed without the fix.

**The attack.** A query could [hang in the fresh copy alone](945-a-fresh-copy-hung-unwatched.md). The rule for excused inputs was only read.
