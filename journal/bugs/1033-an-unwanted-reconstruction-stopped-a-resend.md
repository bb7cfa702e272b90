# 1033. An unwanted reconstruction stopped a re-send

**How it showed.** An independent check of serving under faults found it. One of ten idle servers was paused or killed under `--policy coded`, and queries had a `timeout` of 2 s and a `min_confidence`.
A few that the server held were sent nowhere else, and were refused as `deadline` at the very end.

**The cause.** A query whose job was lost got no other if its group could rebuild it, though that reconstruction was less sure than it asked, or was withheld for poor agreement.

**The fix.** A group counts as a hope only if the client may have what it rebuilds. It costs one more decoding for a query in trouble, and the re-sends that were missing.

**The test.** `nor_does_it_keep_a_lost_job_from_being_sent_again` in `crates/core/tests/frontend/coding.rs` failed before.

**The attack.** An independent check paused or killed six servers in turn under patient queries, with and without a least confidence. None was refused under `auto` or `coded`.
