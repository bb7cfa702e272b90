# 257. `undeploy --force` moved traffic to other tensors

**How it showed.** Clients that named no version got scores of another shape, though `rollout start` refuses that version.

**The cause.** Only `rollout start` made the check.

**The fix.** `undeploy` makes it too, and says to move the traffic by a rollout first. A rollback is never held up by it, and warns.

**The test.** `test_undeploy_moves_no_traffic_to_a_version_with_other_tensors` in `tests/test_withdrawals.py`. It fails on `8b21706`. A review's reproduction no longer shows the bug.

**The attack.** On real processes, it held with no servers, and broke during a rollback. See [journal 526](526-undeploy-checked-the-wrong-successor.md).
