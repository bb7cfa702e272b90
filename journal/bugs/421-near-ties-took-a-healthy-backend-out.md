# 421. Near ties took a healthy backend out

**How it showed.** A model gave only labels, and its backend broke ties the other way, as an accelerator may. Three such images from one client took its server out of service.

**The cause.** Another label counted as a gross error, and three of those as a wrong backend.

**The fix.** Before it counts a gross error, the server moves each pixel by one level, in two random ways and their opposites. If its own model then gives the backend's output, it was a near tie. The client gets the CPU's output either way.
It costs up to four more inferences on the CPU for each such input. A client that keeps sending them still keeps that server on probation, and so at the CPU's speed, since nothing else would make their answers right.

**The test.** `test_near_ties_cost_no_answer_and_no_server` in `tests/test_wrong_backends.py` failed without the fix. No real accelerator was tried.

**The attack.** An independent attempt found no way to spare the other clients. A server does not know who sent an input, and an answer that it does not compare may be a tie too. So the choice is between speed and wrong labels, and we keep the labels right.
`test_one_clients_near_ties_do_not_keep_a_backend_at_the_cpus_speed` in `tests/test_uncompared.py` shows it, and is expected to fail.
