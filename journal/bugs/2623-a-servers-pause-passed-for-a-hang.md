# 2623. A server's own pause passed for its backend's hang

**Found by** an independent test of the promises at 11ee8e25. Three servers were stopped for 6 s while their Tritons answered one good input. That input was quarantined 8 times of 8. Release 0.4 made the same reports, but its frontend took them for one fault.

**Cause.** A response was timed by the clock. A server that woke found its time gone, did not read the answer that was waiting, and reported the job as lost. Workers have long been timed in looks for this reason.

**Fix.** Each wait for a backend's response is made in eight parts, and a pause uses up only the one that it falls in. That also covers a backend that was paused with its server. To excuse only a timeout that is noticed late would have missed a pause that ends just before it.

**Test.** `test_a_servers_own_pause_does_not_pass_for_a_hang_of_its_backend`. The script that found it now has every answer exact in four pauses, and no server logs a failure.

**Cost.** A lane wakes seven more times during a hang.

**Left.** The HTTP library has its own clock between two reads and during a write, so a pause that begins just then still costs one report.
