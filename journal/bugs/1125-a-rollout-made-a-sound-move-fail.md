# 1125. A rollout made a sound move fail

**How it showed.** An independent attack on [1059](1059-a-move-to-servers-that-were-no-home.md) found it. A version was deployed and rolled out while `configure --place-on` ran. The move was given up, with the false reason that the new servers had lost the model.

**The cause.** The command looked for the versions that the model had when the move began.

**The fix.** It reads the model afresh each time it reads the reports.

**The test.** `test_a_move_ends_though_a_version_is_deployed_and_rolled_out_meanwhile` in `tests/test_new_homes.py` failed before.

**The attack.** An independent check's move ended well under load, while a version was rolled out and the old one undeployed.
