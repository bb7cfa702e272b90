# 213. A new state folder was not synced

**How it showed.** A trace of `up --state a/b/c` showed no sync of `a` or `a/b`, so a power cut could have taken what `deploy` confirmed.

**The cause.** A folder's parents were synced only if the same call had made them, and `up` had made them before.

**The fix.** The whole path is synced, whoever made it. That is a few more syncs when a store is opened.

**The test.** `test_up_syncs_the_whole_path_to_a_new_state`, in `tests/test_stores.py`, failed before the fix. It watches the calls. No power was cut.

**The attack.** On real processes, a `deploy` to a new store and a new bundle folder, each three deep, synced every folder on both paths. The calls were watched, and no power was cut.
