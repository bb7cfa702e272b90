# 1090. A node served before it had left a trace

**How it showed.** Two independent testers found it, one of the core and one of the operator's commands. A frontend, or a server, read the store and was cut off from it while it loaded.
The load ended and it served. `undeploy --force` did not look for it and exited 0, and 20 of 20 queries were answered afterwards.

**The cause.** A node left its trace only once it had joined, but it answers as soon as it has loaded.

**The fix.** A node leaves its trace with its first report, and reads no model until the store has taken it. So a withdrawal either comes before the reading, or finds the trace.
That first report names no models, and no longer counts as having heard of an `undeploy`. A node also writes its trace again whenever it finds that it has lost a key, since a namesake that never joined may now have replaced it.

The cost: a node that can read the store but not write to it no longer serves. It never became ready before either. A node that crashes while it loads now counts as absent, like any other that crashes.

**The test.** `test_a_frontend_that_is_cut_off_while_it_loads_is_missed` and `test_a_server_that_is_cut_off_while_it_loads_lets_go` in `tests/test_recalls.py` failed before.
`test_a_node_that_says_goodbye_while_it_loads_is_not_missed` guards what worked.

**The attack.** An independent tester found that the early trace erased that of a cut-off node with the same name, even if the newcomer never joined. A node now leaves such a trace alone until it has joined.
`test_a_namesake_that_never_joins_does_not_erase_a_trace` failed before. So a node that loads under the name of one that crashed at another address still has no trace of its own meanwhile.
Another found that `configure` passed over a frontend that was cut off while it loaded. It now waits for that one too, as `test_no_setting_is_confirmed_while_a_loading_frontend_lacks_it` shows.
