# 1522. The chart on a real cluster

One run by hand on Kubernetes 1.34 had found faults that rendering cannot show. `make test-kubernetes` now keeps them mended. In its first run, 17,867 queries were answered
through 17 steps. The only failures were 15 connections, of a client with no proxy, to frontends that had just been killed.

**`helm rollback` made a canary of the good version.**
- *A `pre-rollback` hook with no hold* would give all traffic to whatever that revision names, even a version that never passed its canary. And a hook that waits for servers would block the rollback of a broken image.
- *Skip the hold for any earlier version.* The version that was left would then count as an earlier one too, and come back with no canary.
- We chose `rollout start --back-at-once`. It is a true rollback if the version has served, so the one that is left counts as rolled back.

**A failed Job stuck.** Naming it after each revision would run `deploy` at every upgrade, and a time to live would take its log. The chart looks the Job up, and renames it only if it has failed.
`helm rollback` applies a stored manifest, so to repeat a failed one still meets the old Job. `deploy` is now retried 20 times, which leaves only a stopped rollout to fail it soon.

**Autoscaling cut a fleet to one pod.** Always writing the live count would make later rollbacks conflict with the autoscaler under Helm 4. The count is written until the autoscaler has set it once.
Helm 3 resets a field that is dropped whoever owns it, so there it goes on being written. Only Helm 4 was run.

**A proxy refused its app's first queries,** as DNS had cached an empty answer. A readiness probe would take the app out of service whenever tailcut is down, so it has a startup probe, on a new port.

**Zones.** Kubernetes 1.35 copies the node's zone to its pods, which needs no rights. Reading nodes by default would make an upgrade fail for anyone who owns only a namespace, so before 1.35 it is one value.
The test's cluster is 1.34, and runs that way.

**The optional etcd has one member.** With TLS, peers check each other's addresses against DNS, whose cache would keep a restarted member out. We did not try three.

**`helm test` runs `status --check`,** since the image has no client, and a query needs a token and an input for the user's model.

**The NetworkPolicy is on by default,** because the metrics now name tenants. The test's network does not enforce it.

The cluster needs cgroup v1, which GitHub's own runners lack. There the workflow warns that it did not run.
