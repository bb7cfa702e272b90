# 1035. A hasty query cost a patient one its link

**How it showed.** An independent check of serving under faults found it. All five servers were paused for 3 s. Forty queries with a `timeout` of 30 s were refused after 2.1 s, and their inputs were then `quarantined`.
With no hasty traffic beside them, all forty were exact after 3 s. No answer was wrong.

**The cause.** A frontend closes a silent link once any job on it is 2 s past its deadline, so as to dial again. The patient jobs go with it, and each counts as a server that was lost with that input.

**The fix.** None was tried. To keep the link for as long as a client waits on it would keep hasty queries from a server that a new connection could reach, for all of that client's `timeout`.
To send such a query on would let an input that hangs servers reach more than three.
A frontend would have to keep the old link beside a new one, as a proxy does, and its routing and its votes all take a server to have one link.

**The test.** `known_issue_a_patient_query_outlasts_a_pause_of_all_its_servers_beside_hasty_ones` in `crates/core/tests/frontend/recovery.rs` is expected to fail.
