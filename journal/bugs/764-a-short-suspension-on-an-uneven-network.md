# 764. A short suspension on an uneven network kept every job late

**How it showed.** In a test of the clock alone, a peer lost 100 ms, and every second message then took 12 ms longer. Its messages went on seeming late, as only drift was forgiven, at a millisecond a second.

**The cause.** A delay had to [stay the same](554-a-suspension-on-an-uneven-network.md) within 5 ms and a 32nd of itself, which is little for a short one.

**The fix.** A network only ever adds to a delay. So up to eight messages in a row may be later still, by less than the delay itself, if the others keep to it. A backlog that grows or clears never does.

**The test.** `so_is_one_that_lost_little_more_time_than_they_vary_by` in `crates/core/src/clock.rs` failed before. The next holds that a growing backlog is not forgiven.

**The attack.** In a test of the clock alone, a peer lost 20 ms to 1 s, and each message took up to 12 to 150 ms more, at random. Of 999 messages, 11 to 15 seemed late, and 71 where the network varied by more than was lost.
