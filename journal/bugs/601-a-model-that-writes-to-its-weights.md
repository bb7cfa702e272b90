# 601. A model that writes to its weights was never answered

**How it showed.** A model had a `BatchNormalization` in training mode, in a branch. Each query that took the branch put the server out of service as damaged, and was never answered.

**The cause.** That layer updates its running means in place. [The seal](233-wrong-until-the-next-probe.md) leaves out what the warm-up writes to, and the warm-up did not take the branch.

**The fix.** A server keeps the last 16 inputs after which a copy was damaged. Each fresh copy runs them first, and what they change there too is left out of its seal. Such a branch still cost each server one reload, until [840](840-a-change-that-a-model-makes-itself.md) replaced this rule.

**The test.** `test_a_model_that_writes_to_its_own_weights_is_no_damage` in `tests/test_seals.py` failed without the fix.

**The attack.** An independent attempt met it with [a dropout](641-a-late-draw-passed-for-damage.md), and saw each server leave service once. It did not try more than 16 such branches.
