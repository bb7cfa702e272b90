# 551. A server that was listed twice ran two of a group

**How it showed.** In the core's harness, a server that had come back under a new name, before its old lease had ended, ran a member and the parity query of one group.

**The cause.** A group was kept apart by links, and each name has its own.

**The fix.** It is kept apart by addresses. Spot checks go by them too, so no server bears itself out.

**The test.** `a_server_that_is_listed_twice_runs_no_two_of_a_group` in `crates/core/tests/frontend/racks.rs` failed before.

**The attack.** In the core's harness, a server that was listed twice failed on every input. It can be asked under both names, but the sound server is then asked third, so none of 40 queries was refused. That is now the next test.
