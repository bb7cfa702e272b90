# 7407. The chart cut a fleet to one pod

**Found by** a review of the chart, and left open in [2472](2472-autoscaling-under-helm-template.md).

**How it showed.** Applying the output of `helm template` with autoscaling newly on left one server of 20.

**Cause.** The chart dropped `replicas` without knowing whether that was safe. 2472 shows that no count which it could render is right. It overlooked that a chart may render nothing.

**Fix.** If Helm sees no cluster, the chart refuses, and says how to remove `replicas` safely. `autoscaling.replicasRemoved` says that this was done. With a cluster, a list of Deployments is never an empty map, so `helm install` and `helm upgrade` ask nothing.

`helm test` also lacked the bundles' claim, so it judged by etcd alone where nodes follow the ledger. It now mounts it.

**Checked** with Helm 4 and a real API server: an install into a new namespace and an upgrade both pass with autoscaling on, and `helm template` refuses.

**Test.** `test_turning_autoscaling_on_in_a_template_drops_no_count_of_pods` replaces the expected failure, which asked for a count. `test_helm_test_sees_the_orders_that_nodes_see`.

**Cost.** Whoever autoscales with `helm template` must set that value once. Helm's user must be allowed to list Deployments, as `--wait` already needs.
