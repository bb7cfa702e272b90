# 966. A random model's draws stayed at the lowest priority

**How it showed.** A server with a `--backend` loaded a random model beside a busy loop. One thread was still at the lowest priority after 30 s.

**The cause.** [Journal 894](894-a-load-stayed-at-the-lowest-priority.md) made each probe a step, but left the 224 runs that learn a random model's outputs as one. By reading, one of those that reached its limit had no second try either, and any sound output would then pass that probe.

**The fix.** Each draw is a step, with a second try, as each probe is. The cost is a thread for each draw in the first 20 s.

**The test.** `test_nor_do_the_draws_of_a_random_model_that_is_meant_for_a_backend` in `tests/test_canaries.py`. It failed before.

**The attack.** It was only read. The timed runs that follow the draws were still one step, [which made a model seem slow](997-a-models-cost-took-in-the-wait-for-a-core.md).
