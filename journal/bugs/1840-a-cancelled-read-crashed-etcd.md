# 1840. A cancelled read crashed etcd

**The problem.** `test_a_rollout_does_not_wait_for_nodes_that_are_cut_off` failed twice because a member of etcd 3.5.1 panicked. Since [1520](../1520-ten-thousand-nodes.md), a node reads several keys in one transaction.
Releases 3.5.0 to 3.5.6 can panic if such a transaction is cancelled (etcd's issues 14110 and 14891), and any node that times out, is cut off or ends may cancel one. The last of etcd's fixes is in 3.4.23 and 3.5.7.

**The choices.**
- *Never cancel.* A process that is killed cancels all the same.
- *Refuse those releases.* Fleets of 0.3 run on them, and must be able to upgrade.
- *Plain reads everywhere* make seven or eight calls of an idle node's two. At 10,000 nodes etcd already takes 1.5 cores, and three quarters of the bytes that we allow.
- We chose *plain reads for those releases only,* and for a member that hides its release. The later reads name the first one's revision, so they still show one moment.
  Each new connection costs one call for the member's status, and a node that has met one such member batches no more until it restarts.

`reads_that_are_cancelled_end_no_member` always runs PyPI's 3.5.1, and fails without the change.

## Two other tests that failed at times
**`test_a_placed_model_is_reached_moves_and_rolls_out`** failed 2 of 12 runs beside 24 spinning processes on eight cores. It took the model to be loaded once `deploy` had ended.
But `deploy` waits for 8 s and then says that nodes are still loading, and a load gives way to other work for 10 to 20 s. The test was wrong. It now waits for the load if `deploy` has said that, and only then.

**`test_one_that_was_given_up_for_dead_serves_only_with_servers_that_have_a_lease`** passed 80 of 80 runs, beside compilers or those processes. By reading we found one way for it to fail.
In a folder each key has its own time, so a report that was written after the last renewal outlasts its member's key. If the first frontend looked between the two, it found nobody absent and rested for two minutes.
It now looks once more after each loss. A new test arranges that gap, and fails without the change. We cannot show that this was the failure that had been seen.
