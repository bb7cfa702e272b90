# 1244. The chart's Job repeated its order

**The problem.** A Job cannot be changed, so the chart names it after its whole pod. After `tailcut rollout rollback`, `helm upgrade --set env.TZ=UTC` made a new Job, which rolled the bad version out again.

**Options.**
- *Name the Job after the bundle alone.* Kubernetes would refuse the changed pod, and the upgrade would fail.
- *Never start a version that was rolled back.* Nobody could try one again from the values.
- *Remember the last version that the Job named.* That is nearly right, but a rollout that failed for a wrong password could not be retried either.
- *Remember the version and a key.* We chose this: `rollout start --once KEY`, with `bundle.attempt` as the key.

It is kept in the section `lasting`, because frontends of `7f21f53` drop unknown fields from a model's record. The upgrade to this release also runs the Job, with nothing remembered yet, so a first such order counts as a repeat if its version was the last to be rolled back.

**What it costs.** Helm then reports success while another version serves than the values name. The Job's log says so. Failing would block every unrelated upgrade until somebody edited the values.

**A test changed.** `test_the_job_has_the_last_word_over_a_canary` had an unchanged Job abandon an operator's canary, which is this same bug. Its canary now comes from an order like another Job's, as in a real `helm rollback`.

The Job also passes `--name` and `--version` to `deploy`, which refuses a bundle whose manifest differs. Before, `path=2` with `version=1` succeeded and served 1.
