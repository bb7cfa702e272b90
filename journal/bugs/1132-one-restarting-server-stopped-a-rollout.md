# 1132. One server that kept restarting stopped a sound rollout

**How it showed.** An independent attack on [1060](1060-a-version-that-kills-its-servers.md) found it. While the bundle store was out, one server of three was restarted every 2 s. The rollout was turned back, as if its version crashed servers.

**The cause.** That fix counted deaths, and not whose they were.

**The fix.** It does not stop a rollout while most of the servers that the driver first saw live on. So a version that kills only a minority is again stopped only by `--load-timeout-s`.

**The test.** `one_server_that_keeps_restarting_stops_no_rollout` in `crates/fleet/src/rollout/tests.rs`. The check's case failed before, and passes now.

**The attack.** One restarting server of three no longer stopped an independent check's rollout. One of two still did, and so did one of three after a rolling restart. The old version serves on, and `known_issue_nor_does_one_of_only_two` is expected to fail.
