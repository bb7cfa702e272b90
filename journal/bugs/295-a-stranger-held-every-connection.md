# 295. A stranger held every connection, or the thread

**How it showed.** Silent relays and slow probers kept every place. Sixteen connections that sent frames which were no requests made tenants
miss their deadlines.

**The cause.** A connection was treated alike whether or not it had shown a token.

**The fix.** `strangers.rs`. Until it shows a token a connection is listed, and the oldest gives way when there are 1,024 or no place is
left. Beyond 2 ms of CPU each, strangers share a tenth of the thread. So a pool of over 1,024 connections that has sent nothing may lose its
oldest. Fleets with no tokens, and proxies, have no strangers.

**The test.** `test_strangers_give_their_places_to_a_tenant` and `test_frames_that_are_no_requests_get_little_of_the_thread` failed without
the fix. In both of the review's reproductions the tenant got every answer.

**The attack.** On real processes, strangers took the whole thread by connecting again and again ([585](585-strangers-took-the-thread-by-reconnecting.md)).
