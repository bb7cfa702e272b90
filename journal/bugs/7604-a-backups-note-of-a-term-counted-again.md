# 7604. A backup's note of a term counted again

**Found by** an independent test of the fix of 7227.

**How it showed.** A backup from before a rollback was restored with etcd's old cluster token, and etcd was restarted once. While the bundle store was down, new nodes served the rolled-back version.

**Cause.** A restore begins the terms again, so the backup's note named the present one.

**Fix.** A note also says when one long lease will end, which nobody renews. etcd keeps that time only in its leader's memory, so a restore moves it by the note's age or more. Raft's index would show a restore too, but with roles many releases tell it only to `root`.

**Test.** `test_a_check_in_a_backup_lets_no_node_start_when_its_term_comes_again`.

**Cost.** One lease for each etcd, and one or two more calls for each node in each term. A node whose clock is over a second from the note's writer's may wait for the bundle store, as all did in 0.6.

**Left.** In such a restore's first term, nodes need no note, since etcd seems never to have stopped. That is as in 0.6, and has an expected failure. To ask for a note there would hold up every node of a fleet of 0.6 that is upgraded during an outage.
