# 7105. Loads needed a store that they could do without

**Found by** independent tests of the operator's tools at db498c4a and ed0c19fc.

**How it showed.** After a move of the bundle store, a server mended its cache from the place that was left, for ever. After `record-answers`, a rollback waited for the bundle store. And a first load of a version with a precedent waited for the store.

**Cause.** A load kept the version's record as it was at its start. A server asked for a precedent's second copy only as it loaded, and only if the store answered.

**Fix.** Every fetch goes by the latest record. A server looks for the way back's second copy as it caches that version, and need not look again if the bundle store is down. If the store is down, it follows the second copy.

**Test.** `test_a_damaged_cache_is_mended_from_where_the_bundle_has_moved`, `test_a_rollback_needs_no_bundle_store_though_nobody_has_set_its_precedent` and `test_a_server_follows_the_second_copy_of_a_precedent_while_the_store_is_down`.

**Cost.** One read of each store for each way back that needs a precedent.

**Left.** If no server has yet set a precedent, a first load still waits for the store. That has no fix: two servers that cannot reach each other or a store would each choose their own processor, and give two exact answers.
