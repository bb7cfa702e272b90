# 1089. A deleted cache passed for a bad bundle

**How it showed.** An independent check of the operator's commands found it. A node's cache was deleted just after it had fetched a version, and the sound rollout was rolled back.

**The cause.** Any error in loading was held against the bundle, even one in reading its cached files.

**The fix.** If a file could not be read, or the cached copy is no longer whole, the node fetches it again.

**The test.** `a_cache_that_is_deleted_during_a_load_says_nothing_against_the_bundle` in `crates/fleet/src/node/loader.rs` failed without the fix.

**The attack.** An independent check deleted every cache again and again during 24 rollouts, and all finished.
