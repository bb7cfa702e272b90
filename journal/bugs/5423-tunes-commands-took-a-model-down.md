# 5423. `tune`'s commands took a model down

**Found by.** An independent test of the clients and tools at bcf0bbb2.

**How it showed.** They stored the tuned version, and then cut the deadline of the slow one that still served.

**The cause.** They were written for a model's first version.

**The fix.** `rollout start` comes between the two. For a first version it changes nothing.

**The test.** `tests/test_tune.py` checks that command, and runs them all.
