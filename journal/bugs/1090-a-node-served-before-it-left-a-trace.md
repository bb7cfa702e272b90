# 1090. A node served before it had left a trace

**How it showed.** Two independent checks found it, one of the core and one of the operator's commands. A frontend, or a server, read the store and was cut off from it while it loaded.
The load ended and it served. `undeploy --force` did not look for it and exited 0, and 20 of 20 queries were answered afterwards.

**The cause.** A node left its trace only once it had joined, but it answers as soon as it has loaded.

**The fix.** A node leaves its trace with its first report, and reads no model until the store has taken it. So a withdrawal either comes before the reading, or finds the trace.
That first report names no models, and no longer counts as having heard of an `undeploy`. A node also writes its trace again whenever it finds that it has lost a key, since a namesake that never joined may now have replaced it.

The cost: a node that can read the store but not write to it no longer serves. It never became ready before either. A node that crashes while it loads now counts as absent, like any other that crashes.

**The test.** `test_a_frontend_that_is_cut_off_while_it_loads_is_missed` and `test_a_server_that_is_cut_off_while_it_loads_lets_go` in `tests/test_recalls.py` failed before.
`test_a_node_that_says_goodbye_while_it_loads_is_not_missed` guards what worked.

**The attack.** Independent checks found that the early trace erased that of a cut-off node with the same name ([1127](1127-a-namesake-erased-a-trace.md)), and that `configure` passed over a frontend that was cut off while it loaded ([1128](1128-configure-passed-over-a-loading-frontend.md)).
