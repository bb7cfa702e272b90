# 2464. What nodes did not pass on after a loss

**Found by** independent tests of [2261](2261-an-order-had-no-identity.md) and [2269](2269-steps-and-unsigned-orders-were-lost.md), the last at e63038ca. In each, etcd came back with an old disk.

| How it showed | Cause | Fix |
|---|---|---|
| New nodes followed the store if it had lost a rollout's steps, or an order of release 0.4 | Nobody had signed those | Where signing takes no token, a node signs what it had read, and new nodes refuse the model until the store agrees, or an order settles it |
| A lost `rollout start --manual` gave new nodes no canary | A report always ended its rollout | A canary that was held stays held |
| After a loss was settled, `rollback` had nothing to go back to | Settling dropped the last rollout's outcome | It keeps that, or records the one that was lost |
| Reports stayed in the store for good | Nothing removed them | Nodes remove those that the store has made up for |

**Tests.** Five cases in `tests/test_restores.py`, from `test_a_lost_order_of_the_previous_release_holds_for_later_nodes`, which was an expected failure. All failed before.

An independent test of the first fix showed a stale node's report moving all others to an undeployed version. A node now heeds none that is older than its own reading: `test_a_stale_nodes_report_moves_no_other`. A new node cannot tell, which is why it refuses. We also let a lost canary's order be given again, and undid that, since it hung if settings were lost too.

**Cost.** None on a query's path. A node keeps a second copy of each model's live versions.

## What cannot be mended

- **No node that read the order is left.** A new node then has only the old disk, whose bytes are the same whether or not an order followed. It must serve in the second case, or no fleet could start after a power cut.
- **Such nodes exist, but are silent.** Until one speaks, that is the same to a new node as the first case. A wait would only put the choice off, since it must end for the dead.
- **Unsigned losses in a secured fleet.** An honest report and a forged one are the same bytes under the same key. To heed one would let any node's key withdraw any version at any time, which SECURITY.md rules out.
