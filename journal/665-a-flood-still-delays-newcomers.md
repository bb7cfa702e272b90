# 665. A flood of strangers still delays newcomers and probes

**How it showed.** Probes that came among 900 strangers' bursts mostly waited for 1.4 to 1.9 s (585).

**The cause.** A connection must be read before it can be told from a stranger's, and strangers have a third of the thread. The newest go first, so that the trouble ends with the flood.

**The fix.** None, and none was built. Any order by age, or by the bytes that wait, is one that a stranger can match. An order by address would help against few senders, but not behind a load balancer. Connections that have shown a token are not affected.

**The test.** `test_probes_do_not_wait_for_a_flood_of_strangers` in `tests/test_strangers.py` is expected to fail.
