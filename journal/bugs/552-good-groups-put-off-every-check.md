# 552. Good groups put off every check of what was served

**How it showed.** In the core's harness, one group in four lost a member whose job never ran, and only those groups' parity was wrong. All 750 wrong reconstructions were served.

**The cause.** A reconstruction whose own job never ends is run again only if [eight are served with no check between them](223-the-floor-went-unchecked.md). A check of any complete group counted as one.

**The fix.** Only a check of a query that needed its reconstruction counts for that. It costs at most one inference for eight reconstructions, as before.

**The test.** `nor_do_they_where_the_lost_jobs_never_run` in `crates/core/tests/frontend/evidence.rs` failed before.

**The attack.** The same run, with the checks' own jobs turned away, served every wrong reconstruction. That is mended in [763](763-good-groups-hid-checks-that-failed.md).
