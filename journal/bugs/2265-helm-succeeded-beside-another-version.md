# 2265. Helm succeeded though its version had been rolled back

**Found by** a review of the documents at 5ad347da, since [1244](../1244-the-job-repeated-its-order.md) admitted it.

**How it showed.** After `rollout rollback`, an upgrade's new Job printed a warning and exited 0. So would a Job whose pod was replaced while the fleet turned its canary down.

**Cause.** `rollout start --once` took "nothing to repeat" for success.

**Fix.** It still changes nothing, but fails unless its version serves or is rolling out, as any other `start` does.

**Test.** `test_only_another_attempt_brings_back_a_version_that_was_rolled_back` now expects the failure, and failed before. It plays the Job's containers. This was not run on a cluster.

**Cost.** After a rollback by hand, an upgrade that makes a new Job fails until the values name the serving version. One that leaves the Job alone runs nothing, and only `helm test` then compares the versions.

## Autoscaling under `helm template` cannot be mended in the chart

We built none of these, since each fails by how `kubectl apply` merges. A rendered Deployment either names a count or does not.

- If it does, every later apply sets that count again, and so cuts a fleet that has scaled up.
- If it does not, the first apply removes the field, and Kubernetes then takes it for 1.
- If it never did, with an autoscaler pinned to `replicas` in its place, that first apply would come with the upgrade to this chart, for every user.
- A refusal to render would also stop `helm lint`, `helm diff` and every fleet whose autoscaling is on already.

Only the live object tells the first apply from later ones, and a template cannot read it. The expected failure in `tests/test_open_chart.py` stays.
