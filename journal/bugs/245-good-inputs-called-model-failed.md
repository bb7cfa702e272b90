# 245. Good inputs were called `model_failed`

**How it showed.** Backends that misnamed one answer in five got 53 of 1,610 good inputs refused as `model_failed`.

**The cause.** Any unusable answer counted as the model's failure on that input, and two of them settled it.

**The fix.** The server runs such an input on its own copy of the model, and blames it only if that fails too. Otherwise the job ends with a new reason, `Faulty`, and goes to another server. An older frontend hears `NotServing`. Each failure costs an inference on the CPU.

**The test.** `test_no_input_is_blamed_for_an_answer_that_is_not_its_models` is back unchanged, in `tests/test_wrong_backends.py`. It and `test_an_input_is_blamed_only_if_the_bundles_own_model_fails_on_it` failed without the fix. In a review's reproduction, none of 1,631 inputs was blamed.

**The attack.** An independent attempt unloaded, reloaded, paused and killed a real Triton and a real MLServer under four clients. No input was blamed. One on which the model really gives NaN was, behind both.
