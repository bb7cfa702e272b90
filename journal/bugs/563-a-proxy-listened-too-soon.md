# 563. A starting proxy took connections before it read them

**How it showed.** [318](318-late-refusals-under-load.md) mended this for frontends only. A request sent to a starting proxy could wait unread past its deadline.

**The cause.** It listened first, and then looked up its frontends and waited up to 250 ms for them.

**The fix.** It reserves its TCP ports first, and listens just before its ready line. Until then a connection is refused. A Unix socket that is taken is reported only then.

**The test.** `test_a_proxy_that_is_starting_takes_no_connection_before_it_can_read_it` failed without the fix.

**The attack.** We sent a request as soon as a starting proxy took a connection, with its frontend silent or absent. It was refused up to 29 ms late, which [805](805-a-door-paused-just-after-it-listened.md) mends.
