# 546. A lone input in a long outage: two promises conflict

**How it showed.** A new input that loses a server at every try for over a minute, with no other traffic, [stays in quarantine for over a minute after](269-good-inputs-in-quarantine.md).

**The cause.** Until the outage ends, the frontend hears exactly what it would of a harmful input, so it must treat both alike.
To answer the good one within a minute of any end, it must try it again less than a minute after each loss. Five such waits are less than five minutes, so the harmful one would end five more servers, where four are promised.

**The fix.** **None is possible by waiting.** A made-up input could show that the servers fail without it, but only if the fault strikes that one too, and a harmful input may look no different. That was not built.
We keep the promise that protects the servers, and so every other input. One earlier answer, or five inputs in quarantine together, already holds the wait to 40 s.

**The test.** `known_issue_a_new_input_that_is_alone_in_an_outage_is_answered_within_a_minute` in `crates/core/tests/frontend/strikes.rs` is still expected to fail. It ends its jobs by the very function that plays the harmful input in `three_strikes_earn_a_wait_that_doubles`.
