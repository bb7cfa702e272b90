# 279. A clock that was set back kept dead servers

**How it showed.** On a folder store, a dead server stayed registered for an hour, and no rollout got past it.

**The cause.** A lease ends by its file's time, which was then an hour ahead.

**The fix.** A renewal counts only within the lease's length of now, either way. A living node registers again within 4 s. Watches time their scans by the monotonic clock.

**The test.** `the_dead_are_not_kept_by_a_clock_that_is_set_back`, in `crates/fleet/tests/fleet`, failed before the fix. The review's reproduction no longer shows it.

**The attack.** On real processes, every file and folder of the store was dated an hour ahead, just after a server was killed. A rollout then ended in 4 s.
