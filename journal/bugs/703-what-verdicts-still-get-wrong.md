# 703. A verdict was lost with an address, or with its frontend

**How it showed.** A wrong server answered again from a new address, and at a frontend that the store told nothing: because it was down, or because every frontend that knew had restarted.
And a sound server of a rarer processor stays out after the few inputs that it differs on have stopped coming.

**The cause.** A verdict went by the address, and lived only in the frontends' memory.

**The fix.** A verdict belongs to its input. While the server that it keeps out is missing, each newcomer runs that input before it gets a query, and the verdict passes to one that gets it wrong.
The frontend also links to newcomers that are none of its own servers, so that such a one is told, and pauses for all frontends. It passes to one only, or a single near tie would take out every processor of a kind.
And an outvoted server now says so on every link, before it offers that version again, until the frontend that has the input acquits it. No frontend uses it meanwhile, [however many say the same](935-wrong-servers-became-the-majority.md).

The costs: while a verdict's server is missing, a new link waits one inference for its first query. A sound newcomer of the same rare kind can inherit a verdict.
If that frontend stopped first, nobody could acquit the server, until [it kept the input itself](906-lost-verdicts-drained-a-fleet.md).
Wire version 4 has two more messages, which release 0.2 and `8b21706` are not sent, as they speak version 3. Builds between that and this one may close the link on them. The input still goes only to servers.

**What is left.** If both the server and that frontend have restarted, every process has the memory that it has in a new fleet, and must act as it does there. A stored address would not follow the server, nor show that it was mended.
Only a stored input could, and no tenant's input is stored.

The sound server cannot be let back. Take two fleets in which a server gives the same odd output for the same input, and that input then stops coming. In one the output is rounding, and in the other a fault.
The frontend hears the same in both, so it would let back both, and the input may come again. We would sooner lose a server than give a wrong answer. A `--tolerance` says which it is.

**The test.** In `crates/core/tests/frontend/verdicts.rs`, `a_verdict_follows_a_server_to_another_address` was expected to fail, and now passes. So does `a_verdict_reaches_a_frontend_that_the_store_tells_nothing`,
in which the server now says what a real one does. Its old form, with a server that says nothing, is still expected to fail, as is the test of the sound server.
On real processes, `tests/test_verdicts.py` failed before. A real frontend that was started after the only other had stopped gave no wrong answer in 5,000, once the server's pause was over.
Nor did it use the server when that was wrong on nothing, and one that was mended under its own accuser served again.

**The attack.** It found that such a server [answered when the others fell](905-a-wrong-server-answered-when-the-others-fell.md), and that [lost verdicts could drain a fleet](906-lost-verdicts-drained-a-fleet.md).
On real processes, frontends of release 0.2 and of `8b21706` kept their links to a server that had been outvoted, and so used it once its pause was over. Their servers were shunned when wrong, and used again when mended, with no link dropped.
In the harness, with a verdict's server missing and 500 queries a second, no query was missed as 90 servers became 600, or as all 600 were replaced. It cost about one job for each newcomer.
When all of that frontend's links were reset at once, the vote added one inference to the outage.
With no TLS, a bare connection told each of four real servers that it was outvoted. Every query was refused during their pause of a minute, and all were answered after it. [SECURITY.md](../../SECURITY.md) now says that any member can do that.
