# 1073. A hanging input was taken to a second frontend

**How it showed.** An independent reader of the mend in [1010](1010-our-own-queue-passed-for-a-deadline.md) found it. A proxy took a call that a busy frontend had given up on to another frontend, and so to more servers, though it may have hung the first ones.

**The cause.** A proxy asks once more after any rare refusal but `deadline`. Since that mend, a busy frontend says `overloaded` in its place.

**The fix.** `overloaded` is final too if the frontend had given a receipt and has had over half of the call's time.

**The test.** `a_call_that_servers_have_had_for_most_of_its_time_is_taken_to_no_more_of_them` in `crates/core/tests/client.rs` failed without the fix.

**The attack.** An independent check sent a hanging input through a proxy with two frontends, and it ended three of twelve servers. The frontends were not busy, so the new rule itself was not met.
