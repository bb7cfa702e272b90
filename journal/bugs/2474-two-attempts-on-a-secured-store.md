# 2474. Two attempts on a secured store, both undone

**Found by** reviews of the documents at 5ad347da. [2083](2083-a-node-can-report-another-as-ended.md) and [2266](2266-what-no-reader-can-tell-apart.md) only argued these. We built a fix for each, and ran it on a secured fleet of five servers and a frontend.

## A node's key makes a withdrawal pass for done

We believed only a process's own goodbye, or its own kernel, and no witness. A key for each process would come to the same, since one that is killed signs nothing.

| With all nodes frozen, a node's key | Before | With the fix |
|---|---|---|
| reports the frontend as ended | `undeploy` exits 0 | It fails, as it should |
| erases the servers' records | exits 0 | exits 0 |
| erases the frontend's record | exits 0 | exits 0 |

So the same thief needs one other command. And after 24 frontends and their servers were killed and replaced, a rollback failed until it was given `--forget-absent`. That cost buys nothing, so we undid it. The expected failure now has all three cases.

An erased record leaves no trace for a signature to guard. What is left to try is an etcd user for each node, or a copy of each kind's records kept by the other kind, with signed reports and rounds that both kinds count.

## A restore brings back a replaced admin token

Nodes remembered the keys of replaced tokens. One that found such a key back in the store followed the restore, and then nothing more.

| After the restore, the old token | Nodes on its version |
|---|--:|
| rewrites the model's record | 0 of 6 |
| and one server is added | 1 of 7 |
| and it writes a made-up key, as a new token would | 7 of 7 |

So it stopped only the honest operator, whose orders with the backup's token it would ignore. We undid it. To accept only the newest key would close the third row, and strand the fleet if the token is replaced once more. Nothing closes the second: a new node has only its certificate and the store, and both are the same whether or not the token was replaced after the backup.
