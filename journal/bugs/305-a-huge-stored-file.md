# 305. A huge stored file filled every node's memory

**How it showed.** One oversized file in the bundle store took down every node at a rollout.

**The cause.** Each file was read whole before anything was checked.

**The fix.** Files are copied in pieces and hashed on the way, the manifest first, and none over 2 GiB is taken. Only a file with the right SHA-256 is kept or loaded, from the cache too. That is one more pass of hashing for each load. A false file can still take up to 2 GiB of the cache's disk while it is checked.

**The test.** `test_a_huge_file_in_the_bundle_store_is_not_held_in_memory`, in `tests/test_stores.py`, failed before the fix. Neither of the review's two reproductions shows it now.

**The attack.** On real processes, a stored model was replaced by a link to `/dev/zero`, a named pipe and a folder. Each rollout was given up, the old version served on, and the server stayed under 70 MB.
