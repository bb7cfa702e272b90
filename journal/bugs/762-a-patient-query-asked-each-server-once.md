# 762. A patient query asked each server only once

**How it showed.** In the core's harness, a query with 10 s was on a frozen server, and the only other turned it away. It was never sent there again.

**The cause.** It [asked again every 100 ms](549-a-patient-query-stayed-on-a-frozen-server.md), but only of servers that it had not tried, and ten at most.

**The fix.** When it asks again, it forgets the servers that no longer have its job, unless the model failed there. The budget for re-sends and the limit of three servers that take it still hold.

**The test.** `so_does_one_that_the_other_has_turned_away_for_a_while` in `crates/core/tests/frontend/rescue.rs` failed before.

**The attack.** On two real servers of one lane, one was frozen and 14 patient queries came at once. All were answered, but so they were by the build before, so that did not reach this case.
