# A higher `--top` dropped sound lines

**Found by** an independent test of the clients at 11ee8e25. It came with [2551](2551-tag-ignored-what-it-was-asked.md).

**How it showed.** A run of `tag` with a higher `--top` could not send an unchanged photo, and moved its line to `.replaced` with none in its place.

**Cause.** A line with too few labels forgot which content it was for, so it passed for another photo's.

**Fix.** It keeps its hash, and stays until a better line replaces it.

**Test.** Both cases of `test_a_photo_over_a_limit_keeps_its_line_though_more_labels_are_asked_for` failed before.

**Cost.** None.
