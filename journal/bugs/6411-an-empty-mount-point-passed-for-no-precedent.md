# 6411. An empty mount point passed for "no precedent"

**Found by** an independent test of [6402](6402-a-lost-precedent-moved-the-scores.md).

**How it showed.** etcd was wiped, and a newer server started from its cache while the version's bundle folder was not mounted. It set a new precedent, and scores moved by 0.0056. A later `sync` wrote that over the true second copy.

**Cause.** A missing file was taken to mean that the version had never been loaded.

**Fix.** It means that only in a place that shows the version's bundle. Otherwise the load fails, says why, and is tried again.

**Test.** `test_a_bundle_folder_that_is_not_mounted_does_not_pass_for_no_precedent`. The case that found it now waits for the mount, so we ran it with the folder back after 10 s.

**Cost.** While the store has no precedent and the folder is away, a server cannot load the version from its cache. That was so for S3 already.
