# 263. A setting crashed every frontend

**How it showed.** After `configure --most-rebuilt=-0.0` every frontend panicked, as did each that started later.

**The cause.** Minus zero passed the range check, and dividing by it made a negative duration. Nodes trusted every number in the store.

**The fix.** Shares and deadlines are brought into their ranges as they are read from the store or the command line.

**The test.** `test_no_number_in_the_store_crashes_a_frontend` in `tests/test_commands.py`. It fails on `8b21706`. A review's reproduction no longer shows the bug.

**The attack.** On real processes, shares of 1e-45 and 1e-320, a deadline of 1 µs, and the largest numbers for times, group sizes and counts of servers crashed nothing.
