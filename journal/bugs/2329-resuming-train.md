# A resumed `train` chose its stem again

Found by reading the code. A stopwatch helps to decide whether a learned stem pays, and each choice has its own checkpoint. A resumed run that chose otherwise began its fine-tuning anew. The checkpoint that is there now decides, which costs nothing. Test: `test_a_resumed_run_keeps_its_choice_of_stem`.

A second lead, that a kill while publishing could leave part of a bundle, did not hold. `test_a_run_that_is_killed_as_it_publishes_leaves_no_part_of_a_bundle` kills it at each rename. The next run puts a finished bundle in place, and then stops because the folder holds one.
