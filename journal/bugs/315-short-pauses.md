# 315. gRPC was answered late after a short pause

**How it showed.** After pauses of 9 to 13 ms, calls and streams were answered up to 8 ms late.

**The cause.** The kernel keeps only the newest stamp on a connection. We went by our own heartbeat in its place, but only after a pause of
over 15 ms.

**The fix.** The heartbeat comes every 2 ms, and is published only once the sockets have been polled, so a pause counts from 3 ms. A gRPC
connection reads in turns of 64 KiB, so that a call has the arrival of the turn that brought it, and a stream notes that arrival as it is
woken. The heartbeat now runs while any client is connected, and not only by gRPC. That costs
an otherwise idle process 2.3% of a core on a virtual machine.

**The test.** `a_short_pause_counts_too` in `crates/transport/src/socket.rs`. It uses the new types, so it could not be run without the fix.
The review's check of short pauses found 73 to 124 late answers before, and none now.

**The attack.** 600 gRPC calls, each with a ping behind it, came during pauses of 4 to 14 ms of a real frontend or proxy. On quiet cores none was answered late. Beside a compiler five were, by 1.5 ms at most. We did not find out whether that was a pause after the last look at the clock.

**Still open:** a pause between the last look and the write does make an answer late, and is the likely cause of those five. Linux has no write that fails after a given time, so no order of work can close that gap.
`known_issue_a_pause_just_before_the_write_makes_no_answer_late` in `crates/transport/tests/last_look.rs` is expected to fail.
