# 275. A second `up` deployed the demo again

**How it showed.** It failed on a user's own `fashion`, and brought back a version that had been undeployed.

**The cause.** With no `--bundle` it deployed the demo's, unless the fleet's models all had other names.

**The fix.** The demo's bundle goes only to a state that has never had a model. If every model has been undeployed, `up` asks for a `--bundle`.

**The test.** `test_a_second_up_adds_nothing_to_what_was_deployed`, in `tests/test_stores.py`, failed before the fix. The review's reproduction no longer shows it.

**The attack.** On real processes, `up` brought nothing back to a state whose model had been undeployed.
