# A store that went back unasked

An independent test of the operator's tools had one of three members of etcd down during a rollback and an undeploy. Another then came back with an empty or old disk, and those two elected a leader. Running nodes followed the store back, and gave 20 of 20 answers from the undeployed version.

The loss is etcd's, whose members must not vote with what they have forgotten. But our nodes had seen the later order, and followed any store of the same identity, since a restore must be followed.

**Options.** To follow only when an operator says so would break the released recipe for a restore. Never to bring back what was undeployed would defeat a restore after a mistaken undeploy. We chose etcd's own evidence, which is in every reply. A restore makes a new cluster, whose first leader has term 2. A cluster that has lost writes has held a later election.

A node that sees the store's latest order fall, in the same cluster and a term that is above 2 and has not fallen, keeps its terms for each model that differs. It follows again once the store agrees, or an operator imposes the store's version. `status --check` fails meanwhile.

**What is left.** Nodes that start afterwards remember nothing, and follow the store, which an expected failure shows. To stop that takes a record outside etcd. A member that was two or more elections behind passes for a restore. A restore that needs several elections can pass for a loss, which takes one command to settle. A model that was ever imposed follows the store at the next order on any model. A folder has no terms.

**The opposite fault.** The same test found nodes ignoring a real restore if the wiped store had been refilled first, because they remembered only the last store that a model came from. They now remember them all.

Tests: `tests/test_restores.py`.

An independent test of this fix found two things. After a restore that passed for a loss, `status` did not say how to bring back an undeployed model, and now does. And any order that reaches the store before the nodes look hides the loss. That is open, with an expected failure. A model's own epoch might show it.

**Cost.** None on a query's path. A restore that passes for a loss takes a command.
