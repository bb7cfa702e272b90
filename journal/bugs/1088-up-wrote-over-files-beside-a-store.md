# 1088. `up` wrote over a user's files beside a store

**How it showed.** An independent check of the operator's commands found it. `up --state DIR` deleted a user's own `fleet.json` and emptied their logs, if DIR had a folder named `store`.

**The cause.** That folder was taken as proof that `up` had made the rest. But `deploy` makes one too.

**The fix.** `up` replaces only a `fleet.json` that has the form of its own, and adds to logs where it used to empty them. So a crash's log now outlives a restart too.

**The test.** `test_nor_does_up_beside_a_store_that_the_user_made` in `tests/test_stores.py` failed without the fix.

**The attack.** An independent check only repeated the case, and it held.
