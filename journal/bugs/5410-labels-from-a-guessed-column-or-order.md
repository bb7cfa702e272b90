# 5410. Labels from a guessed column or order

**Found by.** An independent test of the clients and files at db498c4a.

**How it showed.** A table numbered `2.0`, `0.0`, `1.0` gave every class another's name. One whose `label` column held numbers called every class `EUR`. `0 Class 1` was refused, `cat 500` and `/m/011k07 Tortoise` were served whole, and a comment could make the count right.

**The cause.** The reader ignored a column that it could not parse, and took any column of text when the headed one did not suit it.

**The fix.** Only [a file with one reading](../5400-labels-with-one-reading.md) is taken, and `--labels-column` settles the rest.

**The test.** `tests/test_label_columns.py`, and `a_heading_or_a_total_does_not_become_a_label_where_no_count_shows_it`.

**The cost.** Some sound files now need the flag.
