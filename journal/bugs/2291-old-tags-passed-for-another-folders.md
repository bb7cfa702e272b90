# Lines of release 0.4 passed for another folder's

**Found by** the work on [2093](2093-tag-kept-another-photos-labels.md), which left it open.

**How it showed.** Release 0.4 tagged a folder. A second folder with the same names, and older than the output, was then passed over, and its paths kept the first one's labels.

**Cause.** Those lines say nothing of their photo's content, and its times were the only check.

**Fix.** Only the model can tell whose tags they are. Each run sends up to 1,000 such photos again, at random, and compares. If any differs, no such line holds: all their files are tagged again, and the lines move to `FILE.replaced`. If none does, the output stays as it is, byte for byte.

**What is left.** An output of up to 1,000 such lines is checked whole. In a larger one, a folder that differs in one photo in a hundred passes once in 23,000 runs, but one that differs in a handful may well pass. Finding those takes sending every photo, which is the same as a new `--out`. We kept resumption.

**Tests.** `test_lines_of_release_0_4_do_not_pass_for_an_older_folders` failed without the fix. `known_issue_every_line_of_release_0_4_is_checked` shows what is left. `test_each_photo_goes_with_its_digest` covers the header of [2092](2092-tag-recorded-passing-faults-for-good.md), which had no test.

**Cost.** While an output has such lines, each run takes one more walk of the folder and up to 1,000 background queries. A model that has changed, or draws at random, gets those files tagged again once.
