# 2001. Servers that were known to differ served on

**Found by** an independent test of the known issues at 5ad347da. With two servers in a class, half of all answers were wrong after the alert. With `--inference-threads 2`, an outvoted server kept answering.

**Cause.** Five rules settled doubt by serving:

1. With no majority, every server stayed.
2. Half of a class that is not bit-exact always stayed.
3. Such a server passed its recheck if one run in 100 was right.
4. The store lifted a failure if that left a version with no server.
5. A server that came back in another class, as after an upgrade, passed unexamined.

**Fix.** All five are gone. Two servers that differ are both disputed from that moment. An output of a disputed server is used only once a server from another side of the dispute, or from outside it, gives the same. Two of one side may be wrong alike, so they cannot confirm each other. The vote is taken afresh until it has a majority, and a server that changes class gets a vote in its new one.

Rule 3 was there for inputs on which sound devices waver, which a client could use to fence them in turn. Now a witness runs such an input up to 500 times, and the server is excused only if the witness wavers too.

To exclude both servers of a tie would have been simpler. But one rare input would then stop a fleet of two, where now only that input is refused.

**A wrong turn.** At first a query was refused although an undisputed server was up. That one had turned it away as busy, and was not asked again after the two disputed ones differed.

**Tests.** `tests/test_disputes.py`, and the core's `rechecks.rs`. Six tests that asserted the old rules now assert these.

**Cost.** Nothing while servers agree. In a tie with too few others, each query runs twice in turn, so capacity halves and a deadline under twice the model's time is missed. A version can lose its last server.

**What cannot be mended.** A majority that is wrong alike still gets a sound server fenced. Its outputs and the others' are the only evidence, and they are the same as if it alone were wrong.
