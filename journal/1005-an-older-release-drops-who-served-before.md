# 1005. An older release drops which versions served before

**How it showed.** Version 3 served after 1 and 2, and a canary of 4 had been rolled back. Release 0.2 undeployed version 2, and `undeploy fashion/3 --force` then gave the traffic to 4, not 1.
`8b21706` did the same. With a frontend of 0.2, the list was gone once the canary had been rolled back. This is what is left of [983](983-undeploy-forgot-who-served-before.md), and no worse than before it.

**The cause.** An older release drops `earlier` as it rewrites the record. The last version by name is left.

**The fix.** There is none, and none was built. The store's section `lasting` could keep a copy, but an older release's rollouts would not update it, so it could name a version that was turned down since.
Without `--force` the command says which version would take over, and `rollout start` can choose another first.

**The test.** `test_the_previous_release_cannot_drop_which_version_served_before` in `tests/test_known_issues.py` is expected to fail.
