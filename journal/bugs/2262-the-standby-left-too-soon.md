# 2262. A secured rollout's standby left too soon

**Found by** an independent test of a secured fleet at 952d516f. [2082](2082-a-secured-rollout-stopped-with-its-command.md) had admitted the first case.

**How it showed.** A held canary that turned bad was never rolled back. A detached rollout never ended if etcd was down for two minutes. After `rollback --detach`, nodes that had lost etcd gave the withdrawn canary 49 of 100 queries, 70 s later.

**Cause.** The standby stands in for frontends that may not write, but did less than they do. It ended at a hold, after 120 s of errors, and before telling servers on their own ports.

**Fix.** It follows its model until no rollout is left, and then pushes the result. It gives up only if etcd refuses its token, or if its certificate's folder is gone while etcd does not answer.

**Tests.** The three after the first in `tests/test_secured_rollouts.py`. All failed before. `test_a_frontend_that_may_not_roll_back_stops_the_canary_itself` now kills the standby first, which would otherwise roll back for it.

**Cost.** None on a query's path. Each command that holds a canary leaves a process, which reads the reports every 2 s until the rollout ends.

**What cannot be mended.** If that machine stops, no running process has the admin token. A rollout's next step changes which version serves, and SECURITY.md promises that only that token can. Steps that were signed beforehand would not do: the choice between promotion and rollback would be a node's, and it could choose again later. Frontends that are given the token make the other choice. `test_a_rollout_ends_though_its_commands_machine_stops` is expected to fail.
