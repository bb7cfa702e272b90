# 2233. Room for jobs under a memory limit

**Found by** the checks of entries 2037 and 2048. In a container of 500 MiB, small models that were deployed later took the room that an earlier one's jobs needed. And an input that took all memory within a slow model's usual time was stopped only by the kernel. Kubernetes ends the whole container for either.

**Cause.** Memory that a worker gives back after each job looked free. Nothing watched a job until it overran.

**Fix.** Each loaded version holds a reserve of what its workers give back, and loads must leave the largest reserve free. It is not their sum, since versions share lanes. Under a limit, a running job's worker is weighed every 20 ms, and one that has taken twice what the probes did is treated as if it had overrun. A limit on each worker's address space would need no watching, but would fail inputs that fit.

**Tests.** `test_later_models_leave_the_room_…` and `test_an_input_that_takes_all_memory_…`. Those in `crates/bundle/src/memory.rs` also cover two fixes that had none: caches that can be reclaimed, and taking turns.

**Cost.** Under a limit, one read of `/proc` for each 20 ms of a job. Fewer models fit, and a load beside running jobs counts their memory twice. A worker that takes over 96 MiB between two looks can still be killed.
