# 1057. A restore in place left the sign of an `undeploy`

**How it showed.** An independent check of the operator's commands found it. The first model was undeployed by mistake, and a backup was copied over the folder store. The model was back, but `/classify` stayed with the second.

**The cause.** The model had never been configured, so the backup had no key to replace the settings that said `undeployed`. It looked as if an older release had deployed the model again, and so it went last.

**The fix.** A command that writes a model's record also writes its settings, if there are none. A backup that was made before any such command still lacks them, so empty the store before you restore one.

**The test.** `test_classify_comes_back_with_a_model_that_is_restored_in_place` in `tests/test_lost_stores.py` failed before.

**The attack.** An independent check repeated the case at a running frontend and a new one, and it held.
