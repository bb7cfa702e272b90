# 5204. A command reported an old disk's outcome as its own

**Found by** an independent check of clients' records at db498c4a.

**How it showed.** etcd came back with an old disk during `rollout start`. The command said "rolled out" in a canary's first seconds, or "rolled back" of a rollout that the fleet then finished. After a wipe it said "no model is deployed".

**Cause.** It waited for the record to show no rollout, and took whichever record etcd had. `rollback`, `promote`, `undeploy --force`, a move and the wait for a withdrawal to be heard all did the same.

**Fix.** A command remembers its last order on each model (`records/command_memory.rs`). Each of those waits, and every transaction, reads through that memory. If etcd lacks the order, the command puts it back and reads again, and takes no step meanwhile.

**Test.** `test_a_rollouts_command_does_not_report_a_state_that_has_lost_its_order`, with an old disk and with a wipe.

**Cost.** A waiting command reads the three durable sections twice for each step, where it read the models once. If the order cannot be put back within 20 s, it fails and says that the outcome is unknown.
