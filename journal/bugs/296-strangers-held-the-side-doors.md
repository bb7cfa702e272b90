# 296. Strangers held the side doors

**How it showed.** With 64 connections a stranger failed any node's liveness probe. Unfinished handshakes took all of a server's descriptors, and 64 kB each.

**The cause.** The metrics port left newcomers waiting once it was full, and the server's port had no bound.

**The fix.** Both have one rule: a newcomer always gets in, and the address with the most connections loses its oldest. The bounds are 128 and 512. A flood from the very address of a probe or a frontend can still cut it short.

**The test.** Both tests of `tests/test_side_doors.py` failed without the fix. In a review's reproductions every probe passed, and 8,300 handshakes took 35 MiB.

**The attack.** On a real server, about 500 long heads at the metrics port and 600 unfinished handshakes came each from an address of its own. A new frontend still connected, and 100 queries and 100 scrapes all succeeded. The server grew by 101 MiB.
