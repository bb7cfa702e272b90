# A backend's answers left uncompared

**Found by** an independent test of the recorded limits at `5ad347da`. After a backend was caught, its next nine wrong labels all left. Weights that changed gave 14 to 171 wrong answers.

**Cause.** Only a sample was compared, after it had left, and a probation ended after one right second.

**Fix.** Every answer is compared first, and parity outputs are the reference's own. The reference has a worker for each core, over one load. `--backend-sampling` restores sampling, and there, as for an execution provider, one wrong answer ends it until the next load. Holding answers for a later probe would be cheaper, and was not built, since it misses whatever no probe shows.

**Tests.** `test_a_slow_model_that_changes_inside_a_running_backend_gives_no_wrong_answer`, which was an expected failure, and `test_one_wrong_answer_ends_sampling`.

**Cost.** Each job takes the backend's time and then one inference on the CPU, and a server does no more than its cores can. That follows from the design, and has not been timed.
