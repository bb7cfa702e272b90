# 1134. Sweeps of a hung mount took every thread

**How it showed.** An independent attack on [1082](1082-a-hung-mount-froze-every-node.md) found it. One model's bundle folder hung. After 600 changes of settings a server had 527 threads, and another model's rollback never ended.

**The cause.** Each change began a sweep of the cache, which looks at the bundle stores and hung. Those filled the pool of threads that loads need.

**The fix.** A node makes one sweep at a time, and the next goes by the latest records. Its cache is not cleared while a mount hangs.

**The test.** `a_sweep_that_hangs_is_joined_by_no_other_and_the_latest_follows_it` in `crates/fleet/src/node/follower.rs` tests the new rule alone. The check's case failed before, and passes now.

**The attack.** After an independent check's burst of 40 changes, an undeployed bundle had left the cache. No mount was hung.
