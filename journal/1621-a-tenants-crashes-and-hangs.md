# 1621. A tenant's crashes and hangs

*Partly replaced by [1800](bugs/1800-a-starved-worker-stalled-every-fork.md).*

**The problem.** With [workers](1620-worker-processes.md) a hang ends no server, but it holds a lane for a second. A flood of different inputs is never quarantined, and could hold all lanes.

**The options.** Only the last was built.
- A shorter timeout would end sound jobs on a crowded machine.
- A cap by itself acts only after the first hangs have held every lane for that second. A tight one also lets one user's photos get a large tenant refused everywhere.
- **Yielding first, and a loose cap behind it.** A job has overrun once it has had four times its model's usual CPU time and 10 ms. Its tenant's jobs then yield as background work does, and it goes on in idle time. Past a tenth of the lanes' time, the tenant is refused.

None of it applies on a server with one tenant, where it would protect nobody.
We first took the usual time from the probes alone. A model that is slower on photos would then have overrun with every job, so outputs now move it, by a doubling at most.

**Figures.** The flood of `tests/test_workers.py` has 24 clients at three frontends, on four servers with six lanes in all. With a deadline of 60 ms, the other tenant missed 1 of 6,000 queries under crashes, 1 under hangs and 1 under both, and none with no flood. Each is one run.

**Its limits.** That model is quick. With a slow one, a flood's first jobs hold their lanes for four inferences. A job that blocks without using the CPU never overruns, and holds its lane until the timeout.
