# 2153. A patient query outlasts a pause of all its servers

**How it showed, and the cause.** See 1035. A frontend closes a silent link after 2 s, and refused the patient queries that this left with no server.

**The fix.** A query that loses its job or its lane because we closed a link is owed another. While no server is connected it keeps asking, until its deadline. That needs no second link, which 1035 had feared. Its other fear, an input that hangs whole servers, went with worker processes.

An independent test of that fix still lost most of 300 queries to a pause of 4 s. Once every server was silent the whole backlog went to them, which filled their sockets, and the kernel closed the links. Now a query waits for a silent server at the frontend, for half of its slack, and the loss of a silent link counts as our own closing does.

**The cost.** If those servers never return, such a query is refused at its deadline, and not after 2 s. Servers that close their own links still get it refused at once.

**The tests.** `a_patient_query_outlasts_a_pause_…` in `crates/core/tests/frontend/recovery.rs`, which was an expected failure, and `a_query_that_waits_for_a_lane_outlasts_…` and `waiting_queries_are_not_sent_…` in `waiting.rs`.
