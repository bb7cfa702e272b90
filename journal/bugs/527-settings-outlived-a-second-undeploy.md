# 527. Settings outlived a second `undeploy` by release 0.2

**How it showed.** A model was undeployed, deployed and configured, and then undeployed and deployed by 0.2. It had its old `--most-rebuilt`, and still answered `/classify`.

**The cause.** An older release's `undeploy` shows by a flag in the settings, which stayed set after the first time.

**The fix.** `deploy` clears the flag as it brings a model back. One that an older release brings back keeps it.

**The test.** `test_the_previous_release_can_undeploy_a_model_that_had_come_back` in `tests/test_commands.py`. It failed before.

**The attack.** The real 0.2, `8b21706` and this release took the four orders in all 81 ways. The setting outlived the model in the 24 where an older release both brought it back and did the rest. So the nodes that [keep the copy](682-one-older-release-dropped-what-another-set.md) now drop it as they see the model go, and its rank with it. `test_a_node_notices_an_older_releases_second_undeploy` failed before. With no such node the setting stays, though nothing is lost, and the first test has a case of that which is expected to fail.

We did not let `configure` clear the flag. An older `undeploy` sets it only once, just before it removes the record, and nodes serve on if a record vanishes without it.

On a real etcd, in 36 more mixes of the three releases, no setting outlived a first `undeploy`. The changed test keeps its first case as it was.
