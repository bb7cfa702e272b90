# 2470. A rollout overlooked servers that were cut off

**Found by** an independent test of the operator's tools at e63038ca.

**How it showed.** Four of six servers had lost etcd, and served on. A rollout exited 0, they were told to drop the old version, and 45% of the queries were refused while the cut lasted.

**Cause.** A rollout counted only servers with a lease, so that the dead would not hold it up.

**Fix.** Before a step that gives the new version traffic, the driver calls the absent servers. One that answers, and does not offer the version, counts as a server that has not loaded it. We first went by the versions that it had heard of, and 49% were still refused, since frontends push those to it. The usual rule of nine in ten then applies. A withdrawal does not wait for them.

**Test.** `test_a_rollout_does_not_take_servers_that_are_cut_off_out_of_service`, which failed before.

**Cost.** Each such step reads the processes' records too, and takes 3 s longer if an absent server's machine is silent. While over a tenth of the servers are cut off, a rollout times out.
