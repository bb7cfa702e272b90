# 251. A panic wedged the proxy for good

**How it showed.** After pauses of two frontends and the proxy, every request broke, while the proxy said that it was live.

**The cause.** Going through one silent frontend's calls could find a second silent, and that inner pass ended calls that the outer one had yet to reach. The panic poisoned the driver's lock, and the process stayed.

**The fix.** The pass skips calls that have ended. And a panic in the driver, or in any task that a node cannot do without, now ends the process, so that whatever started it starts another.

**The test.** `two_frontends_that_fall_silent_among_the_deadlines_cost_no_call_its_outcome`, in `crates/core/tests/client.rs`, failed before the fix. `a_vital_tasks_panic_ends_the_process` tests the guard. Neither of the review's two reproductions shows it now.

**The attack.** An independent attempt played 200 random runs of `crates/core/tests/client_chaos.rs`, with frozen frontends and a paused client. None panicked, and each call had one outcome in time. But those runs do not reach this bug with its fix taken out, so they show only that no other was found.
