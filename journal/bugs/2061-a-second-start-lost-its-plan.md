# A second start lost its plan

An independent test of the operator's tools at 5ad347da interrupted `rollout start 2` and ran it again with `--manual --canary 0`. Version 2 got all the traffic, and the command exited 0.

A second start of one version was taken for a repeat. It now replaces the plan, and fails if the version is already getting all the traffic and the plan asks for another trial. Refusing a timed start of a held canary was tried first, and broke `start --replace`, in which the latest order wins. So a plain `start` now ends a hold.

Test: `a_second_start_replaces_the_plan_or_fails`.

An independent test of this fix found that `start 2 --manual` still exited 0 once version 2 had been promoted, and cancelled a rollback that was under way. Both now fail. With `--replace` the first still succeeds, since the chart gives the same flags with every version. Test: `test_a_serving_version_cannot_be_held_and_its_rollback_stands`.

**Cost.** A script that repeats `start` with other flags now changes the plan, or fails. No query's path is touched.
