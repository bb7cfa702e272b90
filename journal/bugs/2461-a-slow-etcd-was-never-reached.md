# 2461. A slow etcd was never reached

**Found by** `python -m audit --medium` at e63038ca, on a machine with a load average of over 100.

**How it showed.** After the last wipe, nodes took up to two minutes to reach etcd, though commands used it all along. They gave 11,988 answers from a version that was no longer to serve. etcd logged about 3,000 handshakes that its clients had given up.

**Cause.** The audit's relay had become slow. A node's tasks took turns at connecting, behind one lock, and each one's 3 s included its wait. A task that ran out of time dropped its attempt, and the next began anew with what was left of its own time. So no attempt had 3 s, and each added to the relay's load. We inferred this from the logs and the code, and did not repeat the run.

**Fix.** All calls to one member share one attempt, which outlives any of them.

**Test.** `calls_that_give_up_leave_their_attempt_to_connect_to_the_next`.

**Cost.** None.
