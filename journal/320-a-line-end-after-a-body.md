# 320. A line end after a body drew a second response

**How it showed.** One request that was followed by a stray line end got its answer, and later a 408.

**The cause.** Any byte between two requests counted as the start of the second.

**The fix.** Line ends before a request are dropped before hyper, or the watch for stalls, sees them. It costs nothing.

**The test.** `test_a_line_end_after_a_body_draws_no_second_response` failed without the fix. The review's reproduction gets one response.

**The attack.** An independent attempt only read this fix, and ran its tests on busy cores.
