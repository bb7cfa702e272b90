# 227. An upgrade moved `/classify`

**How it showed.** After a rollout that a frontend of 0.2 drove, `/classify` went to another model, or to none, for good.

**The cause.** 0.2 writes a model's record back without its `rank`.

**The fix.** The ranks are kept in the section `lasting` ([journal 211](211-older-command-dropped-most-rebuilt.md)), under one key, so two models that are
deployed at once get an order too. A model that an older release deploys comes after all that have a rank there. Ranks that `8b21706` wrote are taken in by our first command that writes.

**The test.** `test_the_previous_release_cannot_move_classify` in `tests/test_commands.py`. It fails on `8b21706`. A review's reproduction no longer shows the bug.

**The attack.** On real processes, `/classify` stayed with its model through orders of `8b21706` and a rollout that 0.2 drove. A second `undeploy` found [journal 527](527-settings-outlived-a-second-undeploy.md).
