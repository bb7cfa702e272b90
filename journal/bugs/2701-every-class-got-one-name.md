# Every class got one name

**Found by** an independent test of labels at e2504947. Release 0.4 does the same.

**How it showed.** With the lines `Grade - 0`, `Grade - 1` and `Grade - 2`, `/classify` called every class `Grade`.

**Cause.** The number was taken for the class's, and dropped from the name.

**Fix.** If the names that remain are all alike, the number is in doubt, and the file is refused with the advice to use a JSON list.

**Test.** `test_and_lines_that_differ_only_in_their_numbers`. **Cost.** None on a query's path.
