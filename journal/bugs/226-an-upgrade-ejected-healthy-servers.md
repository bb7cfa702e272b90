# 226. An upgrade ejected healthy servers

**How it showed.** One wrong server stood beside four healthy ones of release 0.2. All four left service for good, and the wrong one gave every answer.

**The cause.** `Reload` took the tag 14 in wire version 3, where 0.2 reads `Eject`. It went to both servers of a pair that differed.

**The fix.** Disputes have a message of their own in a new version 4, and a link leaves out what its version lacks. Tag 14 is still read, as a request to reload.
So an older server is never told of a dispute, and [frontends shun it instead](540-an-outvoted-server-is-shunned.md).

We compared every other tag and field with 0.2's, and three differ. Its flag for running a job alone is ignored. Its flag for holding a frontend's jobs is always off, so a frontend of 0.2 drops a link
with a long overdue job sooner. It takes `Failed` as confirmed, which a backend's [now is](245-good-inputs-called-model-failed.md).

**The test.** `test_a_dispute_costs_no_server_of_the_previous_release` in `tests/test_upgrade.py` failed without the fix, and `crates/wire/tests/versions.rs` pins the bytes. The server's offer in that file now names version 4.
In a review's reproduction, none of the four was ejected, and the wrong server left.

**The attack.** An independent attempt put a wrong server of 0.2 beside a sound one and two of this release, under a frontend of each release, for 20,000 queries. No sound server left. The changed offer in `versions.rs` is pinned as exactly as before.
