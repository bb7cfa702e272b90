# 1520. Ten thousand nodes

**The problem.** With 10,000 nodes and 24 models, the reports were 68 MB and `status`, `rollback` and `undeploy` failed. An idle fleet read etcd 11,000 times a second.
By reading, every frontend also followed every member, every node read every model at each change, and a canary's record named every frontend.

**The design.** The first frontend publishes a layout, and three things follow from it.

- *Checks and leases grow with the fleet.* A node reads its keys, the round and the layout in one call, and the models only by what has changed. Rounds grow too, since a present node must have read each.
  A frontend that hears of a later epoch from a server reads at once.
- *What nodes share is stored once,* under its hash. A missing part makes a report say nothing, and its node writes it again.
- *Cells.* The first frontend deals the servers out, by zone and placement, and each frontend watches only its cell's copies.

**Rejected without building.**
- *A compressed list of all members* keeps collection across the fleet, but still grows as servers times frontends.
- *Cells by ranges of names* put a zone or a ReplicaSet in one cell. *Cells by hash alone* leave a small placement out of most.
- *Reports as differences from the store* say nothing of a node that is behind.

**What failed.**
- We first split only above 4,000 nodes, to keep collection for 3,000. At 200 joins a second, etcd sent 3 million watch messages before 2,600 nodes had joined, and never recovered: each timeout moved a node to another member, where it read everything again.
  The limit is now 1,500, and timeouts and retries grow with the fleet.
- With leases of 12 s, the idle fleet took 2.1 cores of etcd and 0.94 MB/s, and its first rollout collapsed on four cores. Longer leases gave 1.5 cores and 0.74 MB/s there. A renewal costs etcd several times what we had guessed.
- The layout was written after the cells' keys, so under overload it stayed at 2,256 nodes while the rest came. A run on 32 cores never finished starting, most likely for that reason. The size now goes first,
  a call tries one member, and a new node asks for nothing else until it has the layout. These three were measured only together: on four cores all 10,000 then joined in 201 s.

**Measured** by `benchmarks/large_fleet.py`, with 50 models and etcd 3.4.23, one run each. etcd and all the members shared the cores. The 32 cores waited for their host half as long as they ran.

| | 10,000 on 32 cores | 10,000 on 4 cores | 2,500 on 4 cores, before the last mend |
|---|--:|--:|--:|
| etcd's data | in memory | on disk | in memory |
| `status`, three times | 3.7-4.2 s | 4.2-4.9 s | 2.1-2.3 s |
| `status --json` | 5.5 s | 6.1 s | 2.5 s |
| A rollback is heard by every node | 3.3 s | 9.8 s | 1.4 s |
| Every frontend has gone back | 4.9 s | 21 s | 2.9 s |
| The command ends | 12 s | 89 s | 5.6 s |
| A rollout that holds 10 s | 29-35 s | 122 s | 23 s |
| The same, with a tenth replaced and etcd's leader killed | 59 s | not run | 40 s |
| Back after all of etcd restarts | cut short by the run's time limit | not run | 9.7 s |
| Idle, to and from clients and between members | 0.69 + 0.12 MB/s | 0.74 + 0.15 MB/s | 0.59 + 0.14 MB/s |
| A frontend's control plane, idle | 0.3% of a core | 0.3% | 0.4% |
| The same, for the three that drive the rollout under churn | 4-8% | not run | 5-11% |
| The store's growth for each rollout | 59 MB, over three | not run | 19 MB |

No query was refused or wrong in the steps that ended. Bytes are TCP's payload, and leave out the renewals that followers forward.

**What is left.** A proxy that moves a query to another cell cannot collect it. The time in which two vanished nodes count as a pair grows to about ten minutes.
A rollout under churn sends each frontend only its own cell's changes, but the first frontend still parses every member at each change. The crate grew by 1,500 lines.

**A test changed.** `a_watch_leaves_a_member_that_answers_pings_and_has_no_news` now follows the store as a node does, through a mirror, since that makes the regular read that a bare watch used to.
