# 2462. A node's key could replay an order that a restore had undone

**Found by** a review of [2261](2261-an-order-had-no-identity.md), which had added the caveat to SECURITY.md.

**How it showed.** A server's certificate saved a signed order, and reported it as lost once etcd had gone back. Every node then served that order's version.

**Cause.** The signature shows that the order was given. Whether it was lost or undone was told from etcd's log, and after a restore with the same cluster token, any user can lengthen that log until the two look alike.

**Fix.** In a secured fleet, a node that knows of an order only from a report serves only what the store would serve too, and refuses the rest. `deploy` takes no first version from a report. A rollback still writes its signed settings back, since it must neither fail nor drop them. A node that saw the restore ignores the report altogether. Nodes that read the order themselves keep to it, as before.

**Test.** `test_a_nodes_key_makes_no_version_serve_by_replaying_an_order`, which failed before.

**Cost.** After a real loss in a secured fleet, nodes that start refuse that model until an operator settles it, where they used to serve the right version. A stolen key can bring about such refusals, as it always could by overwriting other nodes' entries. Nothing is added to a query's path.
