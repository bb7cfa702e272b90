# 264. The budget for re-sends refused what cost nothing

**How it showed.** A kill refused rows of a batch that had a minute left. One tenant's NaN inputs used up every tenant's
re-sends.

**The cause.** Every re-send was charged, even when the job that it replaced had ended. A query that was denied one
never asked again, and only new queries filled the budget.

**The fix.** A job is free if its query has no other on any server, since it adds no load. Three servers for each input
still bound it. A query that is denied asks again every 100 ms, and the budget earns 20 a second while servers have
room.

**The test.** `every_row_of_a_patient_batch_is_sent_again_when_its_server_dies_or_freezes` in
`crates/core/tests/frontend/rescue.rs` and `inputs_that_fail_leave_the_resends_for_the_others` in `strikes.rs` failed
before. In a review's two reproductions no good query was refused.

**The attack.** An independent attempt, in the core's harness, found that [a query did not ask again](549-a-patient-query-stayed-on-a-frozen-server.md) if there had been no server for it.
