# 2238. Three leads in the server, and two documents' claims

**Raised by** a review of the fixes since release 0.4. None of the three led to a change, so there is no cost.

| Lead | What we found |
|---|---|
| A load retries any I/O error for ever. | The one that a retry cannot mend, a bundle that has left the cache, ends the load and is fetched again. `a_load_whose_files_have_left_the_cache_…` now shows that. By reading, the rest come from sockets, processes and shared memory, and are retried only while the version is wanted. |
| A replaced version counts as a neighbour that slow queries must make way for. | By reading, neighbours are what servers offer. A version that is kept for a rollback is not offered, as `a_replaced_version_comes_back_…` shows. |
| Dropping a load unloads the backend's model by name. | Entry 2041 counts a name's users, and `test_a_load_that_a_second_rollout_has_overtaken_unloads_nothing` covers it. A new load waits for an unload that is under way. |

The audit's list said that its heavy input ends a server, while its drill requires that none ends. The list was out of date.

Tests that need Docker skipped when it was missing. They now fail, unless `WITHOUT` names `docker`.
