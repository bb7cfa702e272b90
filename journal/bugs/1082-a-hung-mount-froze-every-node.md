# 1082. A hung mount kept every node from the store

**How it showed.** An independent check of the operator's commands found it. The shared folder of bundles hung while nodes fetched one model. They all stopped following a healthy etcd, so another model's rollback failed, and its canary kept half of the traffic.

**The cause.** A fetch opened the folder, and wrote to the cache, on the one thread that follows the store.

**The fix.** Each fetch has a thread of its own, which ends when the version is no longer wanted, or once its call returns.

**The test.** `test_a_mount_that_hangs_keeps_no_node_from_following_the_store` in `tests/test_bundle_folders.py` failed without the fix.

**The attack.** With one folder hung, an independent check's node followed the store through 600 changes, but could then load nothing ([1134](1134-sweeps-of-a-hung-mount-took-every-thread.md)).
