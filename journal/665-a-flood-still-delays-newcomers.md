# 665. A flood of strangers still delays newcomers and probes

**How it showed.** A probe that came in the middle of 900 strangers' bursts waited for those that came after it (585).

**The cause.** A connection must be read before it can be told from a stranger's, and strangers have a third of the thread. The newest go first, so that the trouble ends with the flood.

**The fix.** None, and none was built. Any order by age, or by the bytes that wait, is one that a stranger can match. An order by address would help against few senders, but not behind a load balancer. Connections that have shown a token are not affected.

**The test.** `test_a_probe_does_not_wait_for_a_flood_that_came_after_it` in `tests/test_strangers.py` is expected to fail.
