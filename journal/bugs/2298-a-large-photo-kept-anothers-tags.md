# A photo over the limit kept another's tags

**Found by** an independent test of the clients at 952d516f.

**How it showed.** A tagged photo was replaced by one over `--max-body-mb`. `tag` named it and failed, but left the old line in the output.

**Cause.** Such a file was not hashed, so its line was never found to be outdated.

**Fix.** One that has a line is hashed as it is read. The line stays if it matches, and moves to `FILE.replaced` if not. A file that cannot be read keeps its line, since its disk may only be away.

**Test.** `test_a_photo_over_the_limit_keeps_only_a_line_that_is_its_own` failed without the fix.

**Cost.** One read of each such file whose times have changed.
