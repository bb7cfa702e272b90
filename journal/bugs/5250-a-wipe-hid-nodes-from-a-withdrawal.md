# 5250. A withdrawal was confirmed while nodes that a wipe had lost served on

**Found by** a review of the limits ([3282](../3282-five-limits-checked.md)), and since then a known issue.

**How it showed.** A frontend and its servers were cut off, and etcd was wiped. The orders came back from the bundle store. `undeploy` and `rollout rollback` then exited 0, while those nodes answered from the version.

**Cause.** The records of processes lie only in etcd. A command took an empty list of absent nodes for proof that there were none.

**Fix.** Whoever refills a blank etcd from the ledger notes in the same write that its nodes were lost. While that note stands, a withdrawal is stored and followed as quickly as before, and then exits non-zero. `--forget-absent` removes the note, on that order or on `sync`. A restore keeps it. `configure`, `start` and `promote` only warn, since the scripts and Jobs that set a fleet up must get through a recovery.

| Not chosen | Why |
|---|---|
| List the nodes in the ledger | Nodes only read the bundle store, so one that came after the last order would be missing. |
| End the doubt after some time | Nodes that are cut off serve for as long as the cut lasts. |
| End it once the nodes that the survivors remember are back | They forget nodes that were cut off long before. It would take a second copy of the records in the frontends' memory, which was not built. |

**Tests.** `tests/test_forgotten_nodes.py`. One test in `test_catching_up.py` undeploys after a wipe, and now passes `--forget-absent`.

**Cost.** Each wipe takes one word from an operator, even if no node was cut off. Nothing changes on a query's path.

**What is left.**

- A folder that is wiped has no ledger, and holds the same bytes as a new fleet's. No fix is possible there short of doubting every new fleet. The expected failure in `test_cut_off.py` shows it.
- An old disk or a backup lacks the nodes that came later. The same note would do there, but it was not set, since `--forget-absent` would then follow every loss of a write.
- Release 0.6 sets no note when it refills etcd, drops one when it rewrites that key, and its commands do not read it.
