# 2352. Equal rows failed in turn

**How it showed.** The check of journal 1910 sent 200 equal rows that the model fails on, and some got `deadline` in place of `model_failed`.

**The cause.** Equal rows share three jobs, and the first output answers them all. A failure was not shared, so each row had to fail on its own servers.

**The fix.** When a query is refused as `model_failed`, so are the queries that would have shared its output. A model that draws random numbers shares neither.

**The cost.** None for queries that are answered.

**The test.** `equal_rows_that_the_model_fails_on_all_hear_so_at_once`. Without the fix, 54 of 200 had the right reason.
