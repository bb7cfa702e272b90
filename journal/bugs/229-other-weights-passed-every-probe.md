# 229. Other weights passed every probe

**How it showed.** A backend with another version's weights served for ever, if the graph had an idle Dropout, or if its output was near zero on all the probes.

**The cause.** Any Dropout with three inputs counted as random, so nothing was compared. And made-up inputs were all that a backend was ever held to.

**The fix.** A Dropout whose flag is a constant false is not random. A graph that could draw numbers is still compared if all its probes repeat, and then is wrong only after eight misses in a row.

The server keeps the bundle's own model on the CPU, and compares real answers with it. On probation it does so before they leave, and sends the right output in place of a wrong one. So the first mismatch
ends wrong answers, and yet one odd input removes no server. Only gross errors on three inputs do. It costs that copy's memory, up to a twentieth of a core, and a second's worth of queries that each wait for the CPU
after a load or a break. Where the CPU is too slow for the deadline, those miss it. A model that really draws random numbers is [compared in another way](603-a-random-model-was-never-checked.md).

**The test.** `test_an_idle_dropout_hides_no_other_weights` and `test_other_weights_that_no_probe_shows_give_no_answer` in `tests/test_wrong_backends.py` failed without the fix. A review's reproduction had no wrong answer of 1,000 in either case.

**The attack.** An independent attempt found that [near ties took a healthy backend out](421-near-ties-took-a-healthy-backend-out.md). The review's reproduction again had no wrong answer.
