# 663. Gzip bombs took a proxy past half a gibibyte

**How it showed.** In an attack on 580, 1,500 connections sent 17 KiB each that unpacked to 17 MiB. The proxy ran 164 threads and peaked at 601 MiB. Plain requests beside them took up to 780 ms, with a deadline of 200.

**The cause.** Every compressed body got a thread at once, only to find its `timeout`. Each thread kept memory of its own.

**The fix.** Two threads unpack up to 256 KiB of each body, and two more take those that are larger. If both are taken, a body waits for a quarter of the usual deadline. After that the proxy goes by its first 2 KiB, as a frontend does. The same flood now takes 6 threads and about 300 MiB. The cost is that a compressed body whose `timeout` comes late may be held to the default deadline while those threads are busy.

**The test.** `test_a_flood_of_gzip_bombs_takes_few_of_a_proxys_threads_and_little_memory`, seen to fail.

**The attack.** Bodies that unpack to nothing [kept the threads for small ones](822-bodies-that-unpack-to-nothing.md). Bombs in a long mix of other floods did no harm ([825](825-a-soak-and-a-search-for-disagreements.md)).
