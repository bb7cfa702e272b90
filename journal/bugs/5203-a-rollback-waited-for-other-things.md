# 5203. A rollback waited for a hung folder, for room in etcd, or behind another

**Found by** independent tests of the operator's tools at db498c4a. The last case was a known issue.

| How it showed | Cause | Fix |
|---|---|---|
| With the bundle folder hung, `rollout rollback` stored nothing. After an election every node lost its lease. | Opening the folder blocked the thread whose timer was to give it up | Each call on the ledger's folder has a thread of its own, and at most eight may hang for one folder |
| A canary could start and not be rolled back, near etcd's limit on a request | Each write sent the old record beside the new one, and a rollback's is a little larger | A withdrawal or a step that is too large is sent again with revisions in place of old values. Other orders are not, which keeps half of the limit free. |
| `rollout start --hold-s 0` waited five minutes for a rollback that could not load | To replace the rollback would have lost it if the third version failed | After 5 s it takes the rollback's place, and remembers it. If it fails, the rollback goes on. |

The ledger's files in a folder are now read and written by one piece of code, and are readable to whoever may read the folder. That also mended a fleet's name with an accent, and an order under a strict `umask`.

**Tests.** `tests/test_orders_under_faults.py`, two in `tests/test_successors.py`, and one in `bundles/shared_folder.rs`.

**Cost.** A withdrawal still gives the ledger 2 s before it acts, since on an old disk it could undo the wrong rollout.

**What is left.**

- If a node on the command's own machine hangs on the same path first, the kernel holds the command's thread behind it (`d_alloc_parallel`), where no signal reaches. The rollback takes effect and says all that it should, but its process ends only with the hang.
- A frontend that has heard of a rollback serves the bad version until the other has loaded. To refuse meanwhile was not built.
- A frontend of 0.6 that takes a step forgets which rollback a rollout replaced. If the third version then fails, the rollback must be ordered again.
