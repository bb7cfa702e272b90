# 292. A stranger filled memory with open calls

**How it showed.** 16 MiB of health watches took 2.6 GB. Through the relay, 1.3 GB stayed after their sender had gone.

**The cause.** Each connection could have 4,096 calls, and nothing bounded their sum. The relay waited for the end of a response that has
none.

**The fix.** A connection that has shown no token may have 32 calls open. All others share 8,192, besides the first of each, and a stream's
requests count among them. A call counts until its last byte is written. Refusals take memory too, so a client that reads nothing is not
read either, and one that has many calls turned away at once is hung up on. The relay refuses `Watch`. Reflection's calls share their
descriptors. The first form of this fix leaked the calls of a connection that was hung up on, through a cycle of references. The
reproduction showed that, and it was mended.

**The test.** The tests of calls and of the relay in `tests/test_strangers.py` failed without the fix, and
`test_those_who_were_hung_up_on_leave_nothing_behind` failed with the leak. The test of a stream's requests failed later, with their count taken out. In the
review's reproductions the frontend held 1 MiB more, and nothing after the relay's.

**The attack.** Floods of 12,000 connections at a proxy took up to 2.2 GB by long heads and refused calls (490, 580). A burst of small calls ended an honest connection (491).
