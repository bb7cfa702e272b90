# 5340. `copytruncate` dropped lines of a busy audit log

**Found by** an independent reading of the manual's own limits at `db498c4a`. Reading the code then showed a second limit, which the manual did not have.

**How it showed.** `copytruncate` drops what is written between its copy and its truncation. A frontend writes the last minute's lines again, but it kept only 32,768 of them. So above 546 reconstructions a second, less than that minute was safe.

**The cause.** The lines were held in memory, which needed a bound, though the backup on disk had them all.

**The fix.** Memory holds only each line's place in the backup, 56 bytes, and a whole minute is kept at any rate.

**The test.** `a_rotation_drops_no_line_however_many_come_meanwhile` in `crates/frontend/src/dispatch/audit_file.rs`.

**What stays.** A rotation that stalls for over a minute between its two steps still drops lines, and an expected failure beside that test shows it. To be safe against any stall, a frontend must keep each line until it sees it in a copy. But it cannot see a copy that is packed, or made in another folder, and a truncation after such a copy looks like a plain one. It would then write the whole log again at every rotation, and the log could never shrink. So some age must count as safe. A rename loses nothing.
