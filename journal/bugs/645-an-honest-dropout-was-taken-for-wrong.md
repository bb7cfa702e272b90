# 645. An honest dropout was taken for wrong

**How it showed.** A model ended in a `Dropout` that was left on, over 5,000 values. Neither a real Triton nor a real MLServer could load it: they did "not answer as version 1 does".

**The cause.** [The check of a random model](603-a-random-model-was-never-checked.md) takes draws to be independent. A dropout's are not: some units keep their lot from run to run, and each process has its own.

**The fix.** For such a model, most values must stay to one side. The cost is that an error in fewer of them passes. A dropout over so few units that one of them decides most outputs could still be taken for wrong. None was, of 24 with 8 to 256 hidden units on a real MLServer.

**The test.** `test_a_dropout_layer_that_is_left_on_is_served_by_a_sound_backend` in `tests/test_uncompared.py` failed without the fix. `test_a_random_model_hides_no_other_weights` has a new case for the other side. `test_a_dropout_layer_hides_no_error_in_a_few_values` showed the cost, and passes now that [such a model runs on the CPU](603-a-random-model-was-never-checked.md) by default.

**The attack.** Six models with a dropout were put behind a stand-in that had another version's weights. They ended in the dropout itself, in logits, a softmax, a sigmoid or a ReLU. All six were refused.
