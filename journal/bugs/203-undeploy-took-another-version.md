# 203. `undeploy` of one version took another

**How it showed.** `undeploy fashion/1 --force` also removed a version 2 that was confirmed while it ran.

**The cause.** The command saw one version, decided to remove the model, and then removed whatever the record held by then.

**The fix.** Commands write only through a `Reading`, whose write holds only if the model's record, its settings and the section `lasting`
are all as they were read. A command that loses reads again and decides afresh. `undeploy MODEL` stops if a version has come since it began.
The same rule mended `configure` beside `undeploy`, a rollout or another move, and a `rollout` command that took another's rollout for its own.
Each write now costs three reads where it cost one.

**The test.** `test_undeploying_a_version_spares_one_that_came_meanwhile` in `tests/test_commands.py`. It fails on `8b21706`. A review's reproduction no longer shows the bug.
`crates/fleet/tests/fleet/races.rs` runs each of ten commands whole at every step of each other one, on both stores, and compares the end with both orders.

**The attack.** On real processes, 50 rounds of five or six `deploy`, `undeploy` and `configure` commands ran at once, half on a folder and half on etcd. No confirmed version was lost.

A second attempt killed each command at every step, and ran commands at once while members of etcd failed ([journal 783](783-commands-killed-raced-and-starved-of-etcd.md)). No confirmed version was lost.
