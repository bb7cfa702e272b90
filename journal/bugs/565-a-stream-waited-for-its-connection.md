# 565. A saturated stream's refusals fell behind its messages

**How it showed.** At 60,000 messages a second on one core, 17,000 to 44,000 refusals in 3 s were late, by up to 175 ms. `8b21706` had 2,800, by up to 28 ms, so [510](510-the-promises-checked-after-the-mends.md) was right to suspect the mends.

**The cause.** A stream stood still once 16 responses waited to be written. Since the last look at the clock moved there, they are taken by the connection's task, in turns. On a busy thread that was 16 refusals for each turn.

**The fix.** Up to 256 may wait. They count as open calls and as memory, as before. At 45,000 and at 60,000 a second no refusal was then late, nor in the outside checker's scene of saturated connections. Having the gate remember overload across short breaks was tried first, and did not help.

**The test.** `a_crowd_of_refusals_needs_only_one_turn_of_their_connection` in `crates/transport/src/grpc/stream.rs` failed without the fix.

**The attack.** We ran the outside checker's saturated streams, at 90,000 messages a second on one core. Five runs had no late refusal. Two with an early form of [800](800-dispatching-held-the-thread.md) had some, which led us to change that. We did not try messages with no `id`, or a client that reads slowly.
