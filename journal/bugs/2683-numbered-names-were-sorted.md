# Names that begin with numbers were sorted

Found by an independent test of models at 11ee8e25. Release 0.4 has it too. A data set had folders such as `1. Eczema`, which training orders 1, 10, 2. `--labels` took those prefixes for the classes' numbers and sorted by them, so 91 of 100 labels were wrong.

The same lines could also be a numbered list that went through `sort`. So lines that begin with numbers are refused if they are in order as text and not as numbers, and the hint names a JSON list. Any other order is not that of folders, and is read as before.

The cost is that refusal, and nothing on a query's path. Test: `test_so_are_numbered_lines_that_are_sorted_as_folders_are`.
