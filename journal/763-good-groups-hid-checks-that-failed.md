# 763. Good groups hid that checks came to nothing

**How it showed.** As in [552](552-good-groups-put-off-every-check.md), but the servers also turned away each job that was sent to check a reconstruction. All 750 wrong ones were served.

**The cause.** Reconstructions stop after 64 with no check, and a check of any complete group began that count again.

**The fix.** Once a check's own job has come to nothing, only a check of a served reconstruction does. A reconstruction whose input has a strike still gets no such job, since that input may be harmful.

**The test.** `nor_where_their_checks_are_turned_away_too` in `crates/core/tests/frontend/evidence.rs` failed before.

**The attack.** In the harness, checks that were lost with their links, or never ended, stopped reconstructions after 77 and 85 wrong ones. But where each lost job's server crashed and its re-send was turned away, all 750 were served, since each input then has a strike.
To count that as a failed check could stop good reconstructions after any large crash, so it was not tried. `known_issue_nor_where_each_lost_job_was_on_a_server_that_crashed` is expected to fail.
