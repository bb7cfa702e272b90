# 7212. A replaced admin token came back with an old etcd

**Found by** independent tests of releases 0.5 and 0.6.

**How it showed.** After a restore or an old disk, the old token rolled a version back or undeployed it, and the nodes followed.

**Cause.** The token is a password in etcd's own data. Nodes followed whatever etcd held, and withdrawals heeded nothing in the bundle store.

**Fix, in part.** A node remembers each key that it has seen replaced. If one is back after a break in its connection, it serves on as if etcd were down, and reports that. A withdrawal refuses the old token if the ledger was signed with a later one and a node bears that out, or none runs. So a writer of the bundle store still cannot hold one up.

**Test.** `test_no_withdrawal_takes_a_replaced_token_that_an_old_etcd_does` and `test_running_nodes_follow_no_order_of_a_replaced_token`.

**Cost.** A withdrawal waits 5 s for the nodes if the ledger says that its token was replaced.

**Left.** etcd itself takes the old password, and `test_a_restore_brings_back_no_admin_token_that_was_replaced` still fails. With no `sync` after the change, no byte anywhere shows that there was one. And whoever writes to etcd directly can store a key of their own, which looks the same as an operator's next token. To tell them apart, each new key would need the last one's signature, so that a lost token could never be replaced.
