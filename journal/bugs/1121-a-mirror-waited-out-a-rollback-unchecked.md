# 1121. A mirror waited out its version's rollback, and was not checked

**How it showed.** An independent attack on [1032](1032-a-mirror-revived-a-rolled-back-version.md) found it. `rollout start 2 --mirror --replace` came while version 2 was still rolling back, and exited 0. A frontend that was cut off then gave it 36 of 40 queries.

**The cause.** The check came before the command waited for that rollback to end, when the version still counted as live.

**The fix.** The check is made on the very record that the order replaces ([1120](1120-a-lowered-share-revived-a-version.md)), and again if anybody else writes first.

**The test.** `test_nor_does_a_mirror_that_waits_for_the_rollback_of_its_version` in `tests/test_revivals.py` failed before.

**The attack.** An independent check only read the change.
