# 2266. Five open bugs that no reader of the store can tell from sound use

**Found by** reviews of the documents at 5ad347da. Each has an expected failure. For each we give two histories that look the same to whoever must decide, and that our promises want decided differently. **Nothing here was built,** so nothing has a cost.

**A majority that nobody reaches serves a withdrawn version** (`tests/test_cut_off.py`). In one history etcd is down. In the other, a frontend and most of its servers are cut off from everybody, and an order is given. Those nodes get the same messages in both, and must serve in the first. `--needs-store` gives up the first promise for the second.

**After a wipe, an order succeeds beside such nodes** (the same file). In one history the store is new. In the other it was wiped while the nodes were away. The command reads the same empty store, and has no address to call. It must succeed in the first, or no fleet could begin. Only a second place that lists the nodes would help.

**A node's key can make a withdrawal pass for done** (`tests/test_secured_rollouts.py`). In one history a frontend's pod is killed, and servers report that its links closed. In the other it is cut off, and a stolen server's key writes the same reports. Orders must succeed in the first. A signature adds nothing, since the thief holds the witnesses' key, and the dead cannot sign. To ask for several witnesses fails too, because all servers share one identity. And that key can delete the servers' records outright, which no signature shows. A fix needs a certificate and an etcd user for each node.

**A frontend's key can fence any number of servers** (`tests/test_fence_rights.py`). In one history many servers are wrong, and a frontend says so. In the other a thief says the same. Promise 2 wants all of them out in the first, so a reader cannot cap the count ([2008](2008-any-node-could-fence-or-lift.md)). Here signatures would help in part: servers could sign their outputs in a recheck, and readers ask for two that differ. But a fault between the signing and the frontend, such as a bad network card, spoils the signature too. It would then look like a forgery, and that server could no longer be fenced. We kept the promise that protects the answer.

**A restore brings back a replaced admin token** (`tests/test_secured_rollouts.py`). etcd checks the token, and a restored etcd is the same bytes whether or not the token was replaced after the backup. Running nodes remember the newer key, and could refuse [orders](2261-an-order-had-no-identity.md) that the older one signs. But the backup's own orders are signed with it too, nodes that start later know only the store, and the old token can rewrite any key there. So that would not close the hole.
