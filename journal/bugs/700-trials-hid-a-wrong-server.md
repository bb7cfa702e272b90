# 700. A server on trial hid another that was wrong

**How it showed.** Of three real servers, one was outvoted and mended, and then another went wrong. After 27,000 queries it was still giving wrong `exact` answers.

**The cause.** The mended one's [trials](540-an-outvoted-server-is-shunned.md) began again whenever it differed from the wrong one, so they never ended. Each trial took the place of a spot check, in a fleet of any size.
And with only two in service, a spot check would have found no third.

**The fix.** A spot check goes before a trial. Where only two are in service, one that the other and the server on trial both contradict is outvoted.

**The test.** `a_wrong_server_is_found_while_a_mended_one_is_on_trial` in `crates/core/tests/frontend/verdicts.rs` failed before.

**The attack.** Of three real servers of release 0.2, each in turn was made wrong as the last was mended. Each was out within 2 s, and 4,000 answers in a row were then right.
