# 7227. Restarted nodes waited for the bundle store

**Found by** an independent test of release 0.6.

**How it showed.** etcd had restarted once, long before. While the bundle store was down, servers that restarted with full caches never served.

**Cause.** Every starting node read the ledger for itself, to see whether etcd had lost orders.

**Fix.** A node that finds none lost notes the term in etcd, and a starting node goes by a note of the present term. A loss takes a new one. The note has no lease, so it also serves when all nodes restart at once, as a field in their reports would not.

**Test.** `test_nodes_restart_from_their_caches_while_the_bundle_store_is_down` and `test_a_check_on_an_old_disk_lets_no_node_start`.

The first of those failed 8 times in 20 at first. A frontend that asked for the ledger a second time counted as running, and so looked for no note. It now does until it has a model.

**Cost.** One small read for each node in each term. A node's key could forge a note, which matters only while etcd has lost orders and the bundle store is down.

**Left.** If etcd restarts or changes its leader during the outage, new nodes still wait. A restart and an old disk can leave the same bytes, and only the ledger tells them apart. That has an expected failure.
