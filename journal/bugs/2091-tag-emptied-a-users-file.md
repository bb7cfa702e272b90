# `tag` emptied a user's file

**Found by** an independent test of the clients at 5ad347da.

**How it showed.** Given as `--out`, a table that pandas had saved as one line, `{"path":{"0":...}}`, was cut to nothing.

**Cause.** Any last line that began `{"path":` and had no line's end passed for one that a kill had cut short. A file in UTF-16 did too, since all after its first zero was overlooked. And any line with a `path` passed for a finished photo.

**Fix.** A line is ours only if it has tags or an error. One is cut short only if it is unfinished JSON, its path is a string, its second member is one that we write, and nothing but zeros follows.

**Tests.** `test_a_file_that_only_starts_like_ours_is_left_alone`, and in `line.rs` every start of a real line.

**Cost.** None for a file that `tag` wrote. One that only resembles it is now refused.
