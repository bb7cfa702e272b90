# 1120. A lowered share revived a version that was rolled back

**How it showed.** An independent attack on [1032](1032-a-mirror-revived-a-rolled-back-version.md) found it. `rollout start 2 --canary 1 --manual` and then `rollout canary 0` both exited 0.
A frontend that was cut off, and had not heard of version 2's rollback, gave it 40 of 40 queries.

**The cause.** Only `rollout start` was checked, and only if its own share was below 1.

**The fix.** The check stands where every order is written, and compares the record before and after. It applies whenever a version gets a canary or a mirror that it did not have, whatever the share.
`--forget-absent`, which its error names, can now be given with `--detach`.

The cost is that an absent frontend now also holds up `--canary 1` of a version that has ended. So it does a `rollout canary` that interrupts a rollout with no canary, even of a new version, since the record no longer says that it was new.

**The test.** `test_nor_does_a_share_that_is_lowered_after_the_start` in `tests/test_revivals.py` failed before.

**The attack.** An independent check had nothing honest refused while every frontend was present. With one that had vanished, an order to hold back a version that was loading for all the traffic was refused, and that rollout went on. The error now says so, and names `rollout rollback`.
