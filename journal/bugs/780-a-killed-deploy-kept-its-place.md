# 780. A `deploy` that was killed kept its model's place

**How it showed.** On a folder, a first `deploy` was killed between two writes, and left no model. Another model was deployed, and answered `/classify`. Once the first was deployed again, it took those requests.

**The cause.** A model's rank was written to `lasting` before its record. `undeploy` likewise took the rank away before the record.

**The fix.** The record is written or removed first. The last write of every order is to a key that always changes, so a command that read a folder halfway through another's writes reads again.

**The test.** `a_command_that_is_killed_leaves_the_models_in_the_order_in_which_they_came` in `crates/fleet/tests/fleet/races.rs`. It failed without the fix, and the real processes no longer show the bug.
