# 7211. A secured rollout stopped with its command's machine, or with a new token

**Open again,** since the fix was undone in [7600](../7600-frontends-steps-are-undone.md).

**Found by** independent tests of releases 0.5 and 0.6.

**How it showed.** The rollout stayed where it was until the command was run again.

**Cause.** Only the admin token could take a step.

**Fix.** [Frontends take the steps that the order allows](../7210-frontends-take-the-steps-that-an-order-allows.md).

**Test.** `test_a_rollout_ends_though_its_commands_machine_stops` and `test_a_rollout_ends_though_its_token_is_replaced` were expected failures. Forged steps are tried in `test_a_frontends_key_takes_no_step_that_was_not_ordered`, `test_running_nodes_keep_to_a_step_that_rolled_a_canary_back` and `records/step.rs`.

**Cost.** See 7210.

**Left.** A rollout still waits while a node of 0.6 runs, or if a rollback cannot load. An `undeploy` whose command is lost must still be run again. Steps have no second copy until the next `sync`.
