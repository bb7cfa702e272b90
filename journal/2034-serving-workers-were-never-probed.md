# Workers that serve were never probed

**Found by** a review of the tests at `5ad347da`, and then reproduced: a fault in one worker lasted 7 to 9 s, where 4 are promised.

**Cause.** Checks ran in a worker of the idle class, which could never be exchanged with one that serves.

**Fix.** A worker serves for 2.5 to 3.3 s from its first job, and then leaves the pool until it has passed a probe. The spare takes its place. A miss takes the version out of service. The probe has the usual priority: in idle time it would starve on a full server, and keep the spare busy. A replacement that loads its own copy is probed before its first job.

A probe whose worker is killed during a load is now run again, as later ones were. It could condemn the machine, or make a version pass for random.

**Tests.** `tests/test_worker_probes.py`.

**Cost.** One inference for each busy worker in about 3 s. By arithmetic that is 1.7% for a model of 50 ms, and 15% for one of 500 ms. On a full server a probe shares a core with a job. Where workers are not forked, the lane waits for it. The effect on the tail has not been measured.
