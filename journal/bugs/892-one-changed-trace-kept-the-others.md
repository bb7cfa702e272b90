# 892. One trace that changed kept the others from being forgotten

**How it showed.** By reading. `--forget-absent` could exit 0 and leave the traces of dead nodes, so that the next `rollback` failed again.

**The cause.** Traces are removed 64 at a time, if none of them has changed, and a refusal was ignored. A node may come back meanwhile, and the frontends that drove a rollout remove traces at the same moment.

**The fix.** If the 64 are refused, each is tried alone.

**The test.** `a_node_that_comes_back_keeps_its_trace_and_no_other` in `crates/fleet/src/absent.rs`. It failed without the fix.

**The attack.** Three `undeploy --forget-absent` commands ran at once, a single time, on a folder store with 400 false traces. All exited 0, and only the two live nodes' traces were left. We did not try it on etcd.
