# 2269. Lost steps and unsigned orders were followed back

**Found by** an independent test of [2261](2261-an-order-had-no-identity.md), at bd7c468a.

**How it showed.** etcd came back with an old disk, and:

- running nodes gave up a rollback that release 0.4's command had given. They had kept it before 2261;
- with a disk from the middle of a confirmed rollout, version 1 gave 1,299 more answers;
- a lost `configure` blocked a rollback, and a held canary kept its traffic;
- a lost `promote` hung when it was given again.

**Cause.** Nodes went by signed orders alone. Commands did not expect nodes that keep a lost order of another kind.

**Fix.** A running node also keeps a model whose epochs have fallen with no restore, until the store agrees or an order settles it. A rollback first writes lost settings back. `promote` and `canary` fail with the advice of `status` if most nodes do not follow the record.

**Tests.** The three after `test_an_order_holds_though_etcd_returns_with_an_old_disk`, which failed before. Lost steps go by the same rule as the first of them, and have no test of their own in the suite.

**Cost.** None on a query's path. A node remembers a few hundred bytes for each model.

**What is left.** Steps and unsigned orders cannot be passed on, since a node's word must not change a version. Nodes that start before the operator acts follow the store.
