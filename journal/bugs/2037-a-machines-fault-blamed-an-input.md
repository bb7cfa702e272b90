# A machine's fault was blamed on an input

**Found by** a review of the design at `5ad347da`, and then reproduced. A good input that met frozen workers, or servers near their memory limit, was quarantined for a minute.

**Cause.** A server reported those as it did a crash. So it did a worker that somebody had killed.

**Fix.** A failure now says whose it is. The machine's are reported as `NotServing`, which no frontend of any release holds against an input. Two need telling apart:

- A want of memory is the input's if its worker has grown by a quarter of the limit. Blaming none would let a greedy input visit every server for ever.
- `SIGKILL` is the machine's unless the job had overrun, or the kernel has killed for memory in that worker's life. We first had only the former. An independent test then showed a slow model's greedy input killing 36 workers unquarantined, and `tests/test_memory_limits.py` now has that case. The server reads the signal from `/proc`. Having the loader report it was rejected, as a frozen loader would then hide every crash.

A loader that is killed is tried once more. Kernel caches that can be reclaimed no longer count as used, which we found by reading, and which has no test.

**Tests.** The first two in `tests/test_machine_faults.py`. **Cost.** None on a query's path. An input that blocks a worker without using the CPU, of which we know none, is no longer quarantined.
