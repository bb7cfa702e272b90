# 760. A slow network kept a model from being timed

**How it showed.** Seed 6100571 of `random_faults.rs` [missed a third for 15 s](547-whole-copies-kept-a-fleet-late.md) after its load rose, and then half as much.

**The cause.** Until a model had been timed, a round trip was taken to be nothing, and a heartbeat could be 2 ms late. This network took 2.3 ms, so nearly every job seemed to stall, and a job that stalls is not timed.
The frontends therefore stayed on their first plan, which gives every query a seat, and that crowded the servers.

**The fix.** Until then, the round trip is the quickest that any job has had, stalled or not, and at most an eighth of the query's time. That seed now misses about 14% from when its load rises, as `plain` does.
We first tried timing the smallest size sooner, which changed nothing.

**The test.** `a_new_frontend_times_its_model_though_the_network_is_slower_than_its_first_guess` in `crates/core/tests/frontend/network.rs` failed before. It was not tried on real processes.

**The attack.** In the harness, with a deadline of 60 ms, round trips of 1 to 7 ms were timed. Those of 10 to 30 ms, which pass the limit of an eighth, were still not timed after 200 queries, though each query had its exact answer.
