# 5501. A rollback needed the bundle store, or room for two versions

**Found by** an independent test of the operator's tools at `db498c4a`. The case of memory was a known issue.

**How it showed.** Three models were rolled out in turn, and the bundle store went down. The first one's rollback stayed in "loading", and the bad version kept all of its traffic. Under a limit on memory that held one version, the rollback failed.

**Cause.** Both break one rule: a node must be able to go back with what it has. The cache kept two unused bundles for all models together, and a node that started after a rollout had never fetched the old version. And a withdrawn version kept its memory until the other had loaded beside it.

**Fix.**
- Each node pins the files of every model's previous version, and fetches them at a low priority if it lacks them (`Loader::keep_cached`). A pin also holds against other nodes that share the folder, which a longer list of spares would not.
- If the version that replaces a withdrawn one does not fit, that is no verdict on it. The server lets go of the withdrawn one, and tries again.

**Tests.** `tests/test_rollback_loads.py`. Its test of memory was an expected failure. `test_a_cache_keeps_only_the_last_few_bundles` now expects one bundle more.

**Cost.** A node's cache holds one more bundle for each model that has been rolled out, and a new node downloads it. A server that is short of memory refuses that model for the length of one load. If the old version does not fit even alone, it refuses until `--load-timeout-s` ends the rollback.
