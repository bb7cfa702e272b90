# 2646. A fetch into a tmpfs killed the server

**Found by** an independent test of the operator's tools at 11ee8e25, in a container of 200 MiB whose cache was a tmpfs, as the Compose file's is.

**How it showed.** After a second model of 200 MiB was deployed, the server restarted seven times, and 188 of the first model's 208 queries were refused.

**Cause.** A load asks for room, and a fetch did not. The pages of a tmpfs count against the cgroup, and the kernel cannot take them back.

**Fix.** Before it writes to a tmpfs, a fetch asks for the file's room and takes it at once, in turn with other fetches. It fails as a load would. A cache on disk is not asked, since its pages can be taken back.

**Test.** `test_no_file_is_fetched_into_a_tmpfs_while_memory_is_full`, which failed before.

**Cost.** One more system call for each file that is fetched. A file that fits stays in the cache while its version is wanted, though the version may not load.
