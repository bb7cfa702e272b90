# 763. Good groups hid that checks came to nothing

**How it showed.** As in [552](552-good-groups-put-off-every-check.md), but the servers also turned away each job that was sent to check a reconstruction. All 750 wrong ones were served.

**The cause.** Reconstructions stop after 64 with no check, and a check of any complete group began that count again.

**The fix.** Once a check's own job has come to nothing, only a check of a served reconstruction does.

**The test.** `nor_where_their_checks_are_turned_away_too` in `crates/core/tests/frontend/evidence.rs` failed before.

**The attack.** In the harness, checks that were lost with their links, or never ended, stopped reconstructions after 77 and 85 wrong ones. But where each lost job's server crashed and its re-send was turned away, all 750 were served, since each input then has a strike.

**The second fix.** Such an input now gets its check, as one of the three servers that its query may reach. If those are used up, the check counts as failed. Checks that had a job of their own have their own average too, since each stands for several reconstructions and late outputs could outnumber them.
The cost is that one in eight inputs that crashed a server and were rebuilt reaches one more. `nor_where_each_lost_job_was_on_a_server_that_crashed` was expected to fail, and now passes. The three tests after it show that good reconstructions go on, and that stalls hide no wrong ones.
An independent check's overloaded fleets rebuilt and refused about as much as before. A bad parity model was not tried on real processes.
