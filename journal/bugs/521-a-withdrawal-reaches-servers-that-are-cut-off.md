# 521. A frontend and servers that were all cut off served a withdrawn version

**How it showed.** `rollback` and `undeploy` exited 0, and they answered on ([journal 237](237-cut-off-frontend-served-a-withdrawn-version.md)).

**The cause.** Only the store told of a withdrawal, and it forgot a node 12 s after it last heard of it.

**The fix.** Each node leaves a trace, unless it says goodbye. At first that lasted for a day ([journal 782](782-nodes-were-forgotten-after-a-day.md)). After a version ends, the command and the driving frontends dial every server that has not confirmed, and recall it. The server lets go, and believes that only until it has read the store. An answer takes a frontend and a server, so `rollback` and `undeploy` fail if one of each is still unconfirmed. A node whose port refuses a connection is dead, as is one whose address another has taken.

The costs: a key for each node, a message in the wire's version 4, and up to 12 s more for a command while nodes are silent. Nodes of older releases leave no trace, and heed no recall, so their servers count as unconfirmed while they offer the version.

**What is left cannot be mended.** Take a frontend and a server that reach only each other and their clients. In one run the store and all else are down. In another they are up behind a cut, and the version is withdrawn. The two nodes get the same messages at the same times in both runs, so they act alike. They must answer in the first, for as long as it lasts. So they answer in the second, and all that the rest can do is not to confirm.

**The test.** Five in `tests/test_cut_off.py`, which all failed without their part of it.

**The attack.** On real processes, a recall from another store took a current version out ([journal 680](680-a-recall-took-out-a-current-version.md)), and dead nodes left an operator no way out ([journal 681](681-doubt-about-the-dead.md)). With 3,000 traces, `status` took 0.1 s and a rollout 2.5 s. After the fix, 40 commands that recalled the current version at once cost none of 12,037 queries. A test in the same file shows what is left, and is expected to fail.

A second attempt cut a server and a frontend off from a real etcd. `undeploy` stopped them with their bundles in S3, and also after etcd had been restored to before their version served. After etcd had been wiped it did not, as [journal 782](782-nodes-were-forgotten-after-a-day.md) tells.
