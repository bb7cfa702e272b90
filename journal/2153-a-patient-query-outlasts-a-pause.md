# 2153. A patient query outlasts a pause of all its servers

**How it showed, and the cause.** See 1035. A frontend closes a silent link after 2 s, and refused the patient queries that this left with no server.

**The fix.** A query that loses its job or its lane because we closed a link is owed another. While no server is connected it keeps asking, until its deadline. That needs no second link, which 1035 had feared. Its other fear, an input that hangs whole servers, went with worker processes.

**The cost.** If those servers never return, such a query is refused at its deadline, and not after 2 s. Servers that close their own links still get it refused at once.

**The tests.** `a_patient_query_outlasts_a_pause_…` in `crates/core/tests/frontend/recovery.rs`, which was an expected failure, and `a_query_that_waits_for_a_lane_outlasts_…` in `waiting.rs`.
