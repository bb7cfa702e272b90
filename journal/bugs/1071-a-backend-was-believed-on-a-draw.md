# 1071. A backend was believed wherever its model drew

**How it showed.** An independent reader of the mend in [603](603-a-random-model-was-never-checked.md) found it. A model drew random numbers only for black images, and so for no probe. Its backend was off by 1,000 on those, and the answers left as `exact`.

**The cause.** When the reference's own output varied for a query, any output passed, though the operator had not given `--trust-draws`.

**The fix.** Without that flag, such a query gets the reference's output and starts a probation. The warning names the flag. The cost is the CPU's speed for as long as such queries keep coming.

**The test.** `test_a_backend_is_not_believed_on_an_input_that_its_model_draws_for` in `tests/test_draws.py` failed without the fix. The test after it has the flag.

**The attack.** An independent check read the change, and saw no new way to a wrong answer. Nothing was run.
