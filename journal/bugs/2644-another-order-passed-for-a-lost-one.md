# 2644. Another order passed for a lost one

**Found by** an independent test of the operator's tools at 11ee8e25. In each case, etcd came back with an old disk.

| How it showed | Cause | Fix |
|---|---|---|
| After a lost `canary 0`, any `deploy` gave the canary 48 of 100 answers | An order made up for a lost one if it left the same live bundles and settings | It must also leave the same plan, and the same version to roll back to |
| A canary of 3 and its rollback were lost. That rollback, given again, took the fleet from 2 to 1 | Likewise. It then undid the last rollout that the store knew of | The same. A rollback, or a start of the serving version, also stores the lost rollback's outcome |
| `status --check` passed after a model's first `deploy` was lost, even once all its queries were refused | It asked only about the store's models | It fails if nodes keep a model that the store has lost |

**Tests.** `test_another_order_does_not_undo_a_lost_cut_in_a_canarys_share` and the two after it. All six cases failed before.

An independent test of that found two more cases. On a model's first version, any `deploy` still hid a lost canary and its rollback, and `undeploy --force` then served that version as untried. And a lost canary that was held could not be rolled back. The version that was turned down is now compared too, and such a canary ends as one that was rolled back. Their two tests failed before.

**Cost.** None on a query's path. After a wipe, the check fails until every model has been deployed again or undeployed.

**What is left.** An order holds only the live versions. So if a lost one just stored or removed another version, the next order on that model makes up for it, and nothing says so any more. No traffic moves. To count those versions too would hold up a rollback behind a lost `deploy`, whose record no node has, and which `test_a_lost_deploy_holds_up_no_rollback` rules out. We did not build it, and it has an expected failure. So has a lost `canary SHARE`, which cannot be given again ([2464](2464-what-nodes-did-not-pass-on.md) tried that).
