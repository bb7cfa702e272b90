# A move to another disk lost lines of the audit log

**Found by** an independent test of the operator's tools at 952d516f.

**How it showed.** After 200 runs of `mv` to another file system, 2 of 3,472 reconstructions had no line.

**Cause.** Such a move copies and then deletes, so it has the gap of `copytruncate`. But every move was taken for a renaming, and the recent lines were forgotten.

**Fix.** They are forgotten only if the old file still has a name. Otherwise those that are in no copy beside the log are written again. They keep their first time, or frequent rotations would repeat them for ever.

**Test.** `so_are_those_between_a_copy_and_a_deletion_as_in_a_move_to_another_disk`.

**Cost.** After such a move the last minute's lines come twice, since nothing shows how far the copy got. They also come back after a plain `rm`, and after a move to another folder while no frontend ran.
