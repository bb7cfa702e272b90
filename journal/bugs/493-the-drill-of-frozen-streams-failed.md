# 493. The drill of frozen streams failed on a ping

**How it showed.** After 316, `frozen_streams` failed in four runs of four on busy cores. In one turn of twenty, the messages were refused as `overloaded` and not as `deadline`.

**The cause.** grpcio sends pings of its own to measure the link. One that comes late in a freeze replaces the kernel's stamp on the messages before it, so their age is unknown, and `overloaded` is the true reason. The test was wrong.

**The fix.** The drill's channel sends no such pings, and its check takes only `deadline` again, where 480 had let it take both. So does the test of a message that waited alone. Four tests that 316 had let take either reason demand `deadline` again: they send once more if told that the request waited unread, as a client should. The expected failure for overload now sends its requests during a freeze, so that a slow sender cannot make it pass. That for a frontend that wakes passed once, as it watched only the last connection, which by reading may be served first. It now watches thirty.

**The test.** `test_the_shortest_drill_passes`. The drill then passed in six runs of six, side by side with a build.
