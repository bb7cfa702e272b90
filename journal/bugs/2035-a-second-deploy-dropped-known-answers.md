# A second deploy dropped the known answers

**Found by** an independent check of the manual's caveats at 5ad347da.

**How it showed.** After a version was deployed again with `--no-known-answers`, a faulty server that had been refused gave 97 of 97 wrong answers.

**Cause.** A deploy that recorded no answers replaced those that were stored.

**Fix.** It keeps them, and copies them if the bundle store changes. Nothing on a query's path changed.

**Test.** `test_deploying_again_with_none_keeps_the_stored_ones` in `tests/test_known_answers.py`.

**Cost.** None on a query's path. A deploy to another bundle store copies one more file.
