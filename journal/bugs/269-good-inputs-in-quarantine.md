# 269. Good inputs stayed in quarantine

**How it showed.** A health check was refused for 75 s after slow servers had healed. A new frontend with an 800 ms
model put a good input in quarantine with no fault at all.

**The cause.** A link was cut 2 s after a job's deadline, so the late answer that would have cleared the input was lost,
and each try doubled its wait. And until a model was timed, any job earned a strike after 300 ms.

**The fix.** A link whose server still speaks is kept for a minute while it has a try. An input that the frontend has
ever answered waits 40 s at most. A job of an untimed model is struck only at its deadline, since [it is counted from
the start](253-copies-each-had-three-servers.md) anyway. What is left is an input that was never answered, is nearly the
only traffic, and loses a server at every try for over a minute. That is just how a harmful input looks, and letting it
through every minute would break the promise of four more servers in five minutes.

**The test.** `a_try_that_is_answered_long_after_its_deadline_ends_the_quarantine` and
`an_input_that_has_ever_been_answered_is_answered_again_within_a_minute_of_an_outage` in
`crates/core/tests/frontend/strikes.rs`, and `a_model_that_is_slow_and_not_yet_timed_puts_no_input_in_quarantine` in
`copies.rs`, failed before. What is left has a test that is expected to fail. In a review's reproductions the input was
answered at the first try after the fault, and 20 of 20 were exact.

**The attack.** An independent attempt played repeating inputs on 1,500 fresh seeds of the simulator's random faults, and
[every run recovered](463-two-loosened-tests-of-the-simulator.md). What is left is [a conflict of two promises](546-two-promises-that-conflict.md).
