# A door listened while it was cold

**Found by** the audit, whose late refusals were at processes that had just started ([1890](../1890-the-audit-with-workers.md)), and a review of the design that named five suspects.

**How it showed.** With the executable dropped from the page cache, a frontend's first photo took two major faults and 9 to 26 ms, against 5 to 10 ms when it was cached (five starts each, on a busy machine).

**Fix.** Three suspects are removed. A frontend or proxy reads its executable into the page cache before it listens, and a development build then took no major fault and 6 to 12 ms. We first mapped all of it. But it then all counted as resident, and a test of the bound on memory failed. The threads for handshakes, dispatch and a proxy's decompression start first. A photo is shed before it is searched.

Two are left. Workers of low priority still start on demand, since a killed process keeps its sockets until each such thread has had a core. The last timer still fires at the deadline, but that is at most 2 ms late, and the late refusals were far later.

**This is not shown to mend the audit.** It was not run, as no quiet machine was free.

**Test.** `tests/test_cold_starts.py`.

**Cost.** One read of the executable at each start.
