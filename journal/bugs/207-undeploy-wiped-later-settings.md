# 207. `undeploy` wiped settings that were given after it

**How it showed.** Settings that `configure --before-deploy` confirmed once the model had gone were lost.

**The cause.** `undeploy` removed the record, waited up to 5 s for the nodes, and only then cleared the settings.

**The fix.** One write removes the record and clears the settings, and holds only if neither has changed ([journal 203](203-undeploy-took-another-version.md)).
A node that hears of the settings first reads the models again before it acts. One of an older release does not, and may serve for that moment without them.

**The test.** `test_undeploy_leaves_the_settings_that_were_given_after_the_model_went` in `tests/test_commands.py`. It fails on `8b21706`. A review's reproduction no longer shows the bug.

**The attack.** On real processes, holding back etcd's reply broke it. See [journal 524](524-an-undeploy-that-lost-its-confirmation.md).
