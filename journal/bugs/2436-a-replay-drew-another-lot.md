# 2436. A replay drew another lot

**Found by** the check of [2231](2231-a-query-left-its-statistics-to-the-next.md), which left two cases.

| How it showed | Cause | Fix | Test in `tests/test_seals.py` |
|---|---|---|---|
| A model that used a regular expression in a branch that a draw chose had a query refused, and was reloaded. | A change passes if a fresh worker makes it too, but that one drew afresh. | Each job brings a seed, and a replay gets the same. | `test_nor_is_any_other_change_that_a_draw_decides_on` |
| Batch normalisation in training mode still left its statistics to the next query, if it was inside a function. | Only graphs were rewritten. | Functions are too. | `test_no_query_leaves_its_statistics_to_the_next` |

**Three tests guarded less than in 0.4.** Their models no longer changed, once 2231 had frozen that layer. They now use a regular expression as well. The case of a damaged block that is as large as a written one is `one_written_block_does_not_excuse_…`.

**Cost.** Each job sets its generators' states. A dropout with no seed of its own is still beyond reach.
