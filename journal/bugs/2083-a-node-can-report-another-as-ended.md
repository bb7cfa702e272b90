# A node can report another as ended

A review of the documents at 5ad347da found this admitted. Any node's key can write that a process has ended, and an order then does not wait for it. It is not mended. We considered two fixes, and built neither.

- To believe no such report in a secured fleet. After pods are killed and replaced on other machines, every order would then fail.
- To call the server before believing it. That cannot reach the nodes that matter, which are those that are cut off.

Neither closes the hole, because etcd's roles are by kind of node: the same key can delete the record itself. A fix needs an etcd user for each node.

An expected failure in `tests/test_secured_rollouts.py` shows it.

**Cost.** None, since nothing changed.
