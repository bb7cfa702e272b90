# 2261. An order had no identity, so its loss could be hidden

**Found by** independent tests of [2077](2077-a-store-that-went-back-unasked.md), before and at 952d516f.

**How it showed.** etcd came back with an old disk, and a version that had been rolled back or undeployed answered again:

- on nodes that started afterwards;
- on running nodes, if any other order reached etcd before they looked;
- after any later order, if the model had ever been deployed a second time.

A lost `--place-on` was undone too. In the other direction, a restore that needed two elections passed for a loss, and its model then stayed undeployed even after `deploy`.

**Cause.** A loss was told from one number for the whole store, and only in the memory of each node.

**Fix.** On etcd, each command also writes `lasting/order-MODEL`. That has the ids of the model's last 32 orders, what this one made of the model, and etcd's election, signed with the key that signs withdrawals. One rule then serves nodes and commands alike: *an order holds unless the store's history has it, a later order has said what is to serve, or etcd was restored since.*

- A node that holds a lost order copies it into its part of the store. Nodes that start later follow that, even once the first have gone. They check the signature, so a node's key cannot make up an order.
- `rollout start` of the nodes' version, `undeploy MODEL`, `deploy` of a model that the nodes keep undeployed, and the lost order given again all settle it. Other orders do not, since a `configure` must not bring back a bad version.
- A restore starts Raft's log anew and keeps the revision. Each revision takes an entry in the log, so a revision above the log's index proves a restore, however many elections it took.
- After an election, a frontend gives a server that knows of a later order 10 s to report it, before its own reading overrules that server.

**Not built.** Nodes could write the order back themselves, but in a secured fleet they have no right to. To send it on every link would repeat kilobytes in each announcement, and forget it with the last old server.

**Tests.** Six cases in `tests/test_restores.py` failed before, from `test_a_lost_order_holds_though_another_comes_before_the_nodes_look` to `test_a_restore_is_followed_though_etcd_holds_several_elections`. The one on lost settings among them passed before too.

**Cost.** None on a query's path. Each order writes one more key of about 2 kB, which every node reads. A node's reading has two more ranges, both empty as a rule, and its watch two more prefixes. A whole reading takes one more call. We did not measure that on a large fleet.

**What is left.**

- If every node that read an order has gone before etcd loses it, nothing remembers it, as an expected failure shows. The same holds for a node that reaches none of those, until one of them reaches etcd.
- Orders from commands of release 0.4 have no identity, and nor do a rollout's steps. Only running nodes [keep those](2269-steps-and-unsigned-orders-were-lost.md).
- A second restore of one cluster is told from a loss by its term alone, as is any restore if etcd refuses us its status. So it can still pass for a loss, which `deploy` or `rollout start` settles. A new `--initial-cluster-token` rules that out.
