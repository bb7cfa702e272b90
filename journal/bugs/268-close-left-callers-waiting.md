# 268. `Client.close()` left other threads waiting

**How it showed.** A thread that called while another closed the client waited for ever.

**The cause.** `submit` checked that the loop was not closed, and then queued its call on one that had stopped.

**The fix.** A lock orders every call before or after the start of `close`. Those before it are waited for, and those after it raise.

**The test.** `test_a_call_that_meets_a_close_has_an_outcome`. It failed without the fix, and the review's reproduction no longer shows the
bug.

**The attack.** An independent attempt only read this fix and its test, and found no fault. A second found [another way to wait for ever](625-a-callback-hung-the-client.md).
