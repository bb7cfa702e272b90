# 5153. A second `deploy` gave no time

**Found by** CI, after [5104](5104-commands-dropped-the-arithmetic.md).

**How it showed.** After a change of the deadline, `deploy` no longer said that the model would miss it, or what to do.

**Cause.** The time came from recording known answers, which a stored version now keeps.

**Fix.** If no server has the version, `deploy` still runs the model for its time, and drops the answers. If this machine cannot run it, there is no time and no error.

**Tests.** `test_deploy_gives_the_time_and_a_command_that_mends_it` and `test_hints_lead_from_a_slow_model_to_a_promoted_one_in_int8`.

**Cost.** Such a `deploy` takes as long as it did in 0.6.
