# 7106. Zombies and bundles gathered

**Found by** an independent test of servers at db498c4a.

**How it showed.** A server that was its container's first process kept a zombie for each worker of a killed loader. A bundle that was fetched just after the cache was cleared stayed for ever.

**Cause.** Orphans pass to the first process, which waited only for its loaders. A load marked the cache's folder once, and a later fetch made it again without the mark.

**Fix.** Such a server reaps the children of its main thread each second, which leaves loaders to their own threads. Each fetch pins the bundle first, and only a pin makes the folder.

**Test.** `test_a_server_that_is_its_containers_first_process_keeps_no_zombies` and `a_bundle_that_is_fetched_after_the_cache_was_cleared_can_be_swept`.

**Cost.** One wake-up a second.
