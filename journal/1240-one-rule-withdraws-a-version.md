# 1240. One rule withdraws a version

**The problem.** A command inferred that a server had let a version go from what it did not offer, so one that was still loading passed for one that had ([1091](bugs/1091-a-loading-server-ignored-its-recall.md)). Nothing held a frontend to a version's share or defaults, so every absent frontend failed `configure`, and barred any canary of a version that had served before. That is what made `helm rollback` fail for good after one lost pod.

**The rule.** An epoch lists each model's live digests, their shares and its defaults. Servers announce theirs on every link, and the end with the later one decides. A cut-off server is sent the epoch, signed, and acknowledges it by announcing it.

**Options.**
- *Leases,* so that a node without the store stops. An outage of etcd would stop the fleet. It is only an option, `--needs-store`.
- *A signed list that each order stores.* Commands of `7f21f53` would not keep it up, and frontends advance rollouts without the admin token's key. We derive the epoch from the store's contents instead, and sign only what is pushed.
- *Gossip that outranks the store.* A restored store goes back in time, and must win. So a push first prompts a reading, and holds only until one succeeds.

The two that we rejected were not built.

**One revision.** Nodes used to reconcile three watches by reopening them in order. The watches now only say when to read, and one transaction reads all three sections. A folder is read until two readings agree.

**Measured** from the start of `undeploy --force`, on a folder store, with one frontend and one server that lost the store just before. Three runs each, on a busy machine:

| Cut off | Last answer | The command |
|---|--:|---|
| The frontend | 2.0 to 2.1 s | succeeds at 7.6 s |
| Both, and the server's port can be reached | 9.0 to 9.1 s | succeeds at 11.6 s |
| Both, out of all reach | still at 30 s, when we stopped | fails at 12.0 to 12.1 s, naming them |
| The same, with `--needs-store` | 11.9 to 12.0 s | succeeds at 14.5 to 14.6 s |

**What it costs.** A frontend that is cut off now refuses a model's queries once its defaults change, where it used to answer by the old ones.

**Beside `7f21f53`.** We still write its traces, send and heed its recalls, and keep its check on canaries for links with one such end. `tests/test_mixed_releases.py` tries each mix of command, server and frontend.
