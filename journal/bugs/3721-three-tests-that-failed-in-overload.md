# 3721. Three tests that failed in overload

Each had failed once on an overloaded machine. We ran them on four cores beside 12 to 28 busy loops.

**`test_an_input_that_was_just_answered_hangs_no_more_jobs_than_a_new_one`** failed in one run of three, with four hangs where three are allowed. The test was wrong.
All four began within 0.4 s, during the first harmful query, which can have only three jobs. Two began in the same millisecond. The fourth belonged to the sound query just before, as a spot check or a re-send.
A backend that only counted such jobs saw 7 arrive after their query's answer, in 200 queries. The test made the input harmful at that very moment, and the frontend had sent the job before then.
Ten other queries now lie between the two. An input counts as just answered for at least 5 s, so the test still meets the case that it is named for, with the same limit.

**`test_a_small_query_does_not_wait_behind_a_medium_one`** passed all 18 runs. Its output had been lost, and the cause is not known.

**`test_workers_die_with_their_server_though_they_hang_or_are_frozen`** passed all 9, in at most 4.1 s beside 28 busy loops and 0.6 s without. That fits [2901](2901-an-idle-worker-is-slow-to-die.md), but is far from its 60 s.
Killing a stopped job's worker in place of idling it would not mend that, since the worker that runs a server's checks is in the idle class too. Moving only one of its threads there would not either: the last thread to end frees the memory. Nothing was changed.
