# 2267. Five contradictions in the documents, and three leads

**Found by** an independent list of the promises at 5ad347da, and tests of the operator's tools.

| The stronger promise | What contradicted it | How it is settled |
|---|---|---|
| A running node catches up with a store that was wiped or restored. | Nodes keep their own versions after a wipe. | A node follows every *order*, and a restore is one. A wipe is none, so to follow it would lose confirmed orders, which is the graver promise. A refilled store is followed as soon as it agrees, or an order says so. `tests/test_lost_stores.py` and `tests/test_restores.py` hold both. |
| A frontend that is cut off serves until its version is withdrawn. | It refuses once a default has changed. | A confirmed `min_confidence` must hold for every answer, and a right answer comes before a served one. So a change of defaults withdraws the old ones, and the manual now says so. |
| A dead node blocks no command. | `--forget-absent` was needed after a power cut. | Mended in [2067](2067-a-quorum-stands-in-for-the-store.md), for up to half of the servers and any frontends. Beyond that the order is still stored and followed, and the command only declines to say that [nobody answers against it](2266-what-no-reader-can-tell-apart.md). |
| Nodes upgrade in any order, with either release's commands. | Servers went first in one case, and cells needed the new commands. | Those were steps from 0.3.0, beside which this release does not run. From 0.4.0 there is no order. |
| A frontend's memory stays within its limit. | The chart allowed 1 GiB, and the frontend's own bounds more. | Mended in [2080](2080-the-charts-limit-probe-and-test.md). A test holds the limit above the sum of the bounds. |

## Leads

- **Going back in cells.** The new `test_a_fleet_in_cells_serves_as_it_goes_back_a_release` takes the first frontend back to 0.4.0, then each server, then the rest, and every frontend answers after each step. It needed no fix. The outage on going back to 0.3.0 is between 0.4.0 and that release. Raise `--split-above` on 0.4.0 first.
- **A server that is killed while `undeploy` drains** was thought to get accepted batches refused. With two servers and eight batches of 24 slow rows, all eight were answered, in two runs with the `undeploy` and two without. It did not reproduce.
- **`up` does not restart on a full disk.** That is so, on a full tmpfs. Its store is on that disk, and no node can join a store that it cannot write to. It exits 1 with "No space left on device" and the folder's name. Once there was room it started, with both of its versions. We changed nothing.

**Cost.** None, since no code changed.
