# 644. A batch queued up to be compared

**How it showed.** A stand-in for an accelerator ended 64 queries at once, of a model that takes under 1 ms on the CPU. The last answer came 42 ms later at the median, where it had been 10 ms.

**The cause.** [Every answer of a cheap model is compared](602-weights-that-change-in-a-running-backend.md), one at a time, and nothing limited the queue. Each model also had a quarter of a core to itself.

**The fix.** An answer that would wait over 5 ms leaves uncompared, unless the backend is on probation. That case then took 18 ms. All models share the quarter of a core. The cost is that in such a batch, some answers of a backend that has just gone wrong can leave.

**The test.** `the_last_of_a_batch_does_not_wait_for_all_the_others` in `crates/server/src/spare_time.rs` holds the new rule. It came with the code that it tests, so only the measurement shows the old one.

**The attack.** That test failed when the limit on the queue was taken out. The quarter of a core [was too much](842-checks-took-a-shared-core.md) for a server that shares one.
