# 527. Settings outlived a second `undeploy` by release 0.2

**How it showed.** A model was undeployed, deployed and configured, and then undeployed and deployed by 0.2. It had its old `--most-rebuilt`, and still answered `/classify`.

**The cause.** An older release's `undeploy` shows by a flag in the settings, which stayed set after the first time.

**The fix.** `deploy` clears the flag as it brings a model back. One that an older release brings back keeps it.

**The test.** `test_the_previous_release_can_undeploy_a_model_that_had_come_back` in `tests/test_commands.py`. It failed before.
