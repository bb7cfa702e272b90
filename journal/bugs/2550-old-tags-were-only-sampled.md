# Lines of release 0.4 were only sampled

**Found by** the work on [2291](2291-old-tags-passed-for-another-folders.md), which left it open.

**How it showed.** In an output of over 1,000 such lines, a folder that differed in a few photos kept the other folder's tags.

**Cause.** A line was believed on its file's times and on a sample. Neither shows whose tags it has.

**Fix.** Each such line is checked against the model once, in the run's own loop. One that agrees stays byte for byte, and `FILE.checked` records it with its file's stamp. One that does not is replaced. The sample, its walk and the dating of lines are gone. We rejected writing `sha256` into the old lines, which needs no second file but rewrites what users stored.

An independent test at 1f8fb968 found that a run with a lower `--top` confirmed a line by its first label alone, and that lists of tags were compared only as far as the shorter. The check now asks for as many labels as the line has, and compares whole lists (`test_a_lower_top_still_checks_all_of_such_a_line`, which failed before).

**Tests.** `test_each_line_of_release_0_4_is_checked_once` saw 1,000 of 3,000 photos sent without the fix. `test_lines_of_release_0_4_do_not_pass_for_an_older_folders` now requires that only the wrong lines move.

**Cost.** The first run on such an output sends every photo again, as background work, and can be interrupted. Later runs send none, where each sent 1,000. A photo that is now refused has its old line moved to `FILE.replaced`.
