# A backend's answers left uncompared

**Found by** an independent test of the recorded limits at `5ad347da`. After a backend was caught, its next nine wrong labels all left. Weights that changed gave 14 to 171 wrong answers.

**Cause.** Only a sample was compared, after it had left, and a probation ended after one right second.

**Fix.** Every answer is compared first, and parity outputs are the reference's own. The reference has a worker for each core, over one load. `--backend-sampling` restores sampling, and there, as for an execution provider, one wrong answer ends it until the next load. Holding answers for a later probe would be cheaper, and was not built, since it misses whatever no probe shows.

**Tests.** `test_a_slow_model_that_changes_inside_a_running_backend_gives_no_wrong_answer`, which was an expected failure, and the last two in `tests/test_uncompared.py`. `tests/test_backend_sampling.py` repeats the older ones with sampling.

**Cost.** Each job takes the backend's time and then one inference on the CPU, and a server does no more than its cores can. With EfficientNet-Lite2 on Triton, one photo at a time, three alternating runs of 120 on a crowded machine gave a median of 37, 40 and 41 ms before, and 68, 71 and 61 after. The server's own CPU time rose from 3 ms to 25.
