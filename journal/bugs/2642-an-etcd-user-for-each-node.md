# 2642. An etcd user for each node

**Found by** reviews of the documents at 5ad347da: a node's key can make a withdrawal pass for done. [2474](2474-two-attempts-on-a-secured-store.md) left this to try. We built two changes, and kept neither.

- **A reader's check.** An order fails if most of the recorded servers are silent, whatever the store says of frontends. It also fails if a silent frontend's quorum shows that servers' records are missing.
- **A user for each node.** Each has its own certificate and role. A process's id begins with its node's name, so that the role can be held to that node's records. A report of an end names its witness, and a reader asks for two.

We ran them on etcd 3.5.1, with five servers and a frontend, once for each cell. All nodes were frozen, and `undeploy --force` should then fail.

| One node's key | The check | The users | Both |
|---|---|---|---|
| does nothing | fails | fails | fails |
| a server's reports the frontend as ended | fails | fails | fails |
| a server's erases what records it can | fails | fails | fails |
| a server's erases, and then reports | **exits 0** | fails | fails |
| the frontend's erases what records it can | fails | **exits 0** | fails |
| the frontend's erases, and then reports the servers as ended | **exits 0** | **exits 0** | fails |
| *No forgery:* the frontend has stopped, and three servers are frozen. This should exit 0 | **fails** | exits 0 | **fails** |

**No reader's check will do alone.** Ours passes the three cases of the expected failure, and the thief needs one more command. The store then holds just what it does once one kind of node has stopped and the other has been killed, and orders must succeed there.

**Users close the hole for a server's key, and both together for all that we tried.** They cost:

- The last row. An order fails if most servers are lost, though nothing can answer.
- A certificate for each node, and nine or more calls as etcd's `root` before it first starts. A hundred users took 93 s with `etcdctl` on a busy machine. The chart's pods have random names and share a secret, so an autoscaler would need a service that holds `root` and `ca.key`.
- Those calls can fail requests that are under way, with "revision in header is old". Meanwhile 2 of 178 orders failed, and nodes lost the store seven times.
- With one frontend, a killed server never has two witnesses.
- Release 0.4 writes keys that such a role forbids, so a fleet could not go back.

More would be needed. Readers take a report's node from its value, and would have to check that against its key. Any frontend may be the one that counts rounds and sweeps, so it can write those for all, and a large fleet's shared parts have no owner. Users also do nothing for fences, which a frontend gives on a server's own port. Outputs that servers sign are still only [argued](2266-what-no-reader-can-tell-apart.md).

**Tests.** `test_a_nodes_key_cannot_make_a_withdrawal_pass_for_done` has a fourth case, with both forgeries, so that a check like ours cannot pass for a fix.

Two other known issues of a secured fleet had no expected failure, and now have. `test_so_does_a_lost_order_of_the_previous_release` cannot pass, for the reason in [2464](2464-what-nodes-did-not-pass-on.md). Nor can `test_a_rollout_ends_though_its_token_is_replaced`: a replaced token must change nothing, and no running process has the new one ([2466](2466-a-rollout-that-nobody-drove.md)).

**Cost.** None, since nothing changed.
