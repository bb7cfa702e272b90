# 7412. `tag` forgot a move

**Found by** an independent test of the tools at ed0c19fc, and a trial as a new user at db498c4a.

**How it showed.** After `tag archive --moved`, a new folder in the old place replaced the archive's lines, and the archive needed the flag for ever. "N had a line already" also counted errors and deleted files.

**Cause.** `--moved` only skipped a check, and lines that still held kept their old origin. The count was of the output's lines.

**Fix.** With `--moved`, each line whose photo is found is written again with the new origin. The count is of files that kept their tags.

**Test.** `test_a_move_is_said_once_and_leaves_the_old_place_no_claim`, and `test_only_files_that_keep_their_tags_had_a_line_already`.

**Cost.** That run reads each photo once, and the old lines go to `.replaced`. The index on disk has 12 bytes more for each line.

**Left.** Lines of 0.6 still have no origin.
