# 603. A random model was never checked

**How it showed.** A backend with [another version's weights](229-other-weights-passed-every-probe.md) served for ever, if the model drew random numbers.

**The cause.** No two outputs of such a model are the same, so any output passed. On the embedded runtime that does no harm, since the weights come from verified files and are sealed.

**The fix.** The server draws 32 outputs for each probe on the CPU, and keeps the middle half of each value. A backend is wrong if some value lies on the same side of that in 64 draws running. That needs no assumption about the distribution.
A sound backend passes in a few draws. It adds 224 inferences on the CPU to the load of such a model. Refusing these models would have stopped honest fleets.

A model that could draw, and repeats itself on its probes, now has its real answers compared too. If one differs, the server runs that input up to eight more times, and sends its own output only if that never varies. Such an answer takes no server out of service, since it may be a rare draw.

An error of under about three times the noise still passed, and so did another version of a model that gives only a sampled label. No check can hold a random model to 1e-4: for noise of 0.1 that takes millions of draws.
So a model that is seen to draw now runs on the server's own CPU, where it is sealed, and the server warns. Only if `--trust-draws` names it does a backend or an accelerator get it, with the check above.
The cost is that such a model has the CPU's speed, and a copy in memory for each lane, until its operator chooses otherwise.

**The test.** `test_a_random_model_hides_no_other_weights` and `test_a_model_that_seldom_draws_is_compared_on_queries` in `tests/test_uncompared.py` failed without the fix. `test_a_random_model_hides_no_error_that_is_smaller_than_its_noise` failed until such models ran on the CPU.

**The attack.** An independent attempt served seven honest random models from a real Triton and a real MLServer. [One was refused](645-an-honest-dropout-was-taken-for-wrong.md).

A second attempt gave a random model 128 lanes on two cores. It was served from the CPU, with the warning, in 84 MB. A model with a dropout that is switched off stayed on its backend.
The test of a small error had been changed from 0.003 to 0.02. It has 0.003 again, and checks that no answer was the backend's.
