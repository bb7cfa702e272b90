# 549. A patient query stayed on a frozen server

**How it showed.** In the core's harness, a query with 10 s was on a frozen server while the only other was restarting. It was not sent there when that came back.

**The cause.** A query [asked again](264-the-budget-for-resends-refused.md) only if the budget had refused it, and not if there had been no server or no room.

**The fix.** It asks again every 100 ms, whatever refused it.

**The test.** `a_patient_query_on_a_frozen_server_moves_once_another_is_back` in `crates/core/tests/frontend/rescue.rs` failed before.

**The attack.** In the core's harness, the other server turned the query away and was never asked again. That is mended in [762](762-a-patient-query-asked-each-server-once.md).
