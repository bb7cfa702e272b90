# 554. After a suspension, an uneven network kept every job late

**How it showed.** In a test of the clock alone, a peer lost 5 s, and every second message then took 12 ms longer. All 20 s of its messages seemed to have expired.

**The cause.** A delay is [taken for a change of clocks](270-a-quiet-frontend-after-a-suspension.md) only if it stays the same, and that meant within 5 ms.

**The fix.** It may also vary by a 32nd of itself. A real backlog shrinks much faster than that, unless it is seconds long and is read little faster than it was sent.

**The test.** `so_is_one_whose_messages_take_uneven_times` in `crates/core/src/clock.rs` failed before. The test before it holds that a backlog is still seen to be late.

**The attack.** A shorter suspension on the same network was not forgiven. That is mended in [764](764-a-short-suspension-on-an-uneven-network.md).
