# 761. A server whose batch did not end drew queries

**How it showed.** Seed 7602861 of `random_faults.rs` missed over a third for 20 s after its faults, under `hedge`, on a fleet that misses next to nothing without them.

**The cause.** Three slow spells on one rack multiplied, so the batches that began then ran for half a minute. A server whose jobs had overrun said that a lane was about to open, which made it look the best of all.
Each query that it drew waited there for 20 ms before it was turned away. A real inference is interrupted after a second, so there it would last no longer than that, unless the timeout was raised.

**The fix.** A job that has taken twice its time is expected to need as long as a whole one. That seed now misses 1 to 4% while half of its servers are stuck.

**The test.** `servers_whose_batch_does_not_end_draw_no_queries` in `lab/sim/tests/recovery.rs` failed before. It was not tried on real processes.

**The attack.** In the simulator, with another seed, one rack of two was slowed 100 or 1,000 times with batches, and 1,000 times without, under `plain`, `resend` and `auto`. The last second missed 1.9% at most.
