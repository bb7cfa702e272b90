# 630. A link that the frontend closed took a patient query with it

**How it showed.** In [the audit](740-the-promises-checked-again.md), a `parm` frontend refused a query as `unavailable` with 9.3 s left. Its server was frozen, and woke 24 ms later.

**The cause.** A link is closed 2 s after any of its jobs has expired unheard of. `parm`, `plain` and `hedge` send nothing again, so the other jobs on it were lost by the frontend's own doing.

**The fix.** Every policy sends those queries again. A server that dies still costs these policies its queries, as they are meant to. The audit was not run again.

**The test.** `no_policy_drops_a_patient_query_with_a_link_that_the_frontend_itself_has_closed` in `crates/core/tests/frontend/rescue.rs` failed without the fix.

**The attack.** In the core's harness, under every policy, two of three servers froze with patient queries, many of them copies of each other. All were answered. That is now the next test.
