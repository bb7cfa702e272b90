# 7231. An `undeploy` on a blank etcd was confirmed

**Found by** an independent test of the operator's tools at `ed0c19fc`.

**How it showed.** In a secured fleet, the command exited 0 after a wipe, while nodes that were cut off served on.

**Cause.** Only a refill noted that a wipe had lost the nodes' records, and a secured fleet's nodes cannot refill.

**Fix.** That there is something to undeploy on a blank etcd shows the wipe. The command takes effect, and fails until it has `--forget-absent`.

**Test.** `test_an_undeploy_on_an_etcd_that_is_still_empty_after_a_wipe_is_not_confirmed`.
