# 605. A mended backend was convicted again

**How it showed.** A real MLServer was given other weights under load, and then its own again. Its server came back, and at once left again for minutes, as "right at times and wrong at others".

**The cause.** Answers from before it was mended were still waiting to be compared. And a fault that queries showed before a probe did was always taken to come and go.

**The fix.** A server that leaves service forgets those answers. A fault that queries show is steady if the probes then fail too. It costs nothing.

**The test.** `test_a_backend_that_was_given_other_weights_once_serves_as_soon_as_it_is_mended` in `tests/test_uncompared.py` failed without the fix, in one way for each cause.

**The attack.** A real MLServer on one core with its server had other weights for 2 s, under four clients, three times. Each time the server left service once, and was back within 3 s of the mend. No answer was wrong.
