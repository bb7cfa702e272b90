# 1820. Five tests that failed at times

Each was repeated six at a time on five cores, beside five busy loops.

| Test | Before | After | Cause |
|---|--:|--:|---|
| `test_no_majority_that_is_wrong_alike_lets_a_server_back` | 3 of 24 failed | 0 of 36 | A job on a suspect had no alarm. |
| `test_other_weights_under_the_right_name_are_found_out`, as a new test that mends the backend sooner | 15 of 24 | 0 of 36 | A fault was logged before it was judged. |
| `test_a_backend_that_crosses_responses_is_never_believed_or_let_straight_back` | 4 of 60 | 0 of 60 | A crossed query only brought a probe forward. |

## A query waited 20 s for a frozen server
When every healthy server had turned a job away, it went to a frozen one as a last resort. Such a job is written off as it leaves, so no alarm watches it. And since it had been sent, no retry was set. It now gets the retry that a query with no server gets.

## A mended backend stayed out for a minute
Our first guess was a good input in quarantine, but the test would have failed on that reason. A server that finds its backend wrong looks again, and keeps it out for a minute if it is right the second time. It logged the fault between the two looks, so a repair that followed the log at once passed for a fault that comes and goes. It still leaves service at once, and logs after the second look.

## A backend that crossed responses stayed in service
We guessed that no two requests had met, and had the test wait for that. It failed as often, and the logs showed dozens of crossed answers. None was believed, but only a crossed *probe* took the backend out. An answer under another request's id now does. One with no id still does not, since an input might draw that. The test is unchanged.

## Two expected failures that passed by chance
- **A canary's retrial** took a hanging input to the old version unless the report came first. It again waits up to 2 s for the canary's jobs, as in release 0.3, and otherwise uses blanks. That alone broke four cases of the slow canary's test, which pass once the old version is timed before the wait. After it, the canary has taken the cores.
- **Near ties** still keep a backend on probation. The test counted a worker's sleeps against a probation of one second. It is now a test of the reference's record, with the same queries and limit and a fixed time for each comparison.
