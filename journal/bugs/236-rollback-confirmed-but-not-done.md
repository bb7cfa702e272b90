# 236. A rollback was confirmed and not done

**How it showed.** `rollback` and `undeploy` exited 0, while a frontend that could not fetch the old version served on from the bad one.

**The cause.** The way back counted servers alone, and a frontend that lacked the right version stayed on whichever it had.

**The fix.** A frontend stays on a version only while the store calls it live, and otherwise refuses. The way back also needs half of the frontends.
So a frontend that is left behind by any rollout now refuses where it answered, and a rollback that most frontends cannot load waits and then fails.

**The test.** `test_a_frontend_that_cannot_fetch_the_old_version_does_not_stay_on_the_bad_one` in `tests/test_withdrawals.py`. It fails on `8b21706`. A review's reproduction no longer shows the bug.
`going_back_waits_for_half_of_the_frontends` in `crates/fleet/src/rollout/tests.rs` has the other half.

**The attack.** On real processes, `undeploy --force` waited while no frontend could fetch the old version, and confirmed only once both served it.
