# 1130. Deploying a lost model again dropped its settings

**How it showed.** An independent attack on [1052](1052-a-lost-models-next-version-served-at-once.md) found it. After a wipe of etcd, `deploy` of the serving version exited 0 in silence, and 31 of 109 reconstructions were then below the model's `min_confidence`.

**The cause.** Nodes keep a lost model's settings only until it has a record again, and `deploy` did not ask whether there were any.

**The fix.** A report says whether the model has settings, and `deploy` refuses until `configure --before-deploy` has written some. A node of an older release counts if they were ever changed. The cost is one more command for an operator who wants none.

**The test.** `test_a_lost_models_settings_are_not_dropped_unawares` in `tests/test_lost_stores.py` failed before.

**The attack.** On an independent check's fleets of both older releases, the command refused to drop lost settings until they had been given again.
