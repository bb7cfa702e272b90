# 2472. Autoscaling under `helm template`, on a real API server

**Found by** a review of the chart. [2265](2265-helm-succeeded-beside-another-version.md) only argued it.

We built two other charts, which name a count when they cannot read the live one, and applied all three to Kubernetes 1.34's API server. The fleet had 20 servers, and bounds of 10 and 100. `kubectl scale` stood in for the autoscaler.

| The chart names | Pods once autoscaling is turned on | Pods once it is applied again, at 30 |
|---|--:|--:|
| No count, as it does | **1** | 30 |
| `minReplicas` | **10** | **10** |
| `maxReplicas` | 100 | **100** |

These are with `--server-side`. The last two rows were the same without it.

**Both were dropped.** The second cuts the fleet at every apply, where ours does once. The third starts the largest fleet at every apply, and a tool that reverts drift would keep it there.

No other chart can do better. What it renders depends on the values alone, so the first apply sets either 1 or one fixed count. Only `maxReplicas` or more is sure to cut no pod. The expected failure in `tests/test_open_chart.py` stays.

## Three leads that did not reproduce

- **`helm upgrade --atomic`.** We played the Jobs' containers: an upgrade left in its canary, the earlier Job again, a second upgrade, and the way back. Each ended on its version. This was not run on a cluster.
- **A restore brings back a lifted fence.** With a frontend running, the fence was still lifted 15 s after the restore. We did not try a secured fleet, whose frontends may not write the lift back.
- **`deploy` takes an emptied bundle store.** It refused both an empty folder and a missing one.
