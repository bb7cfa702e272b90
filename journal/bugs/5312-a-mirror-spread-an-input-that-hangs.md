# 5312. A mirror took an input that hangs to every backend

**Found by** an independent test of the core at `bcf0bbb2`. No release has it.

**How it showed.** During a mirror, one request hung five of five backends, where it would have hung three.

**The cause.** If the old version misses its deadline, the mirror runs that row again as a new query, so that a slow version can still be compared. A hang is such a miss, and the new query had three servers of its own.

**The fix.** The second run waits until one of the first query's jobs has given an output, however late, or needs none if the query was never sent. Our first try allowed only the latter. A slow version's queries mostly are sent, so nothing was compared, and a test of the hints failed.

**The test.** `test_a_mirror_takes_an_input_that_hangs_to_no_more_servers` in `tests/test_failing_inputs.py`.
