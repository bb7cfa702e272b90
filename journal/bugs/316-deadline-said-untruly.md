# 316. Fresh gRPC calls were refused as `deadline`

**How it showed.** After a pause, and on a connection that was never empty, calls with nearly all of their time left were told that it had
passed.

**The cause.** All that was read counted from the pause's start until the socket was next empty, and the refusal did not say that this was a
guess.

**The fix.** A full read asks the kernel how much is waiting, and what lies beyond that counts from then. A request also knows the latest
time at which it can have come. If that is over 6 ms later, and its deadline may not have passed by it, the refusal is `overloaded` and says
to send it again. Five assertions that expected `deadline` over gRPC or a Unix socket now take that one message too.

**The test.** `test_a_call_whose_age_is_unknown_is_not_told_that_its_deadline_has_passed` failed without the fix, and `socket.rs` has a test
of the backlog. The review's checks of waking and of saturated connections found no needless `deadline` in 32,288, where there were about
600.

**The attack.** With twelve busy loops on six cores, none of 600 requests by gRPC or a Unix socket was told that it had waited unread. A client's own ping can hide a message's age, which broke a drill. Four tests that this fix had loosened are strict again (493). In a later attempt, none of 1,200 calls that came during short pauses was refused.
