# Workers that serve were never probed

**Found by** a review of the tests at `5ad347da`, and then reproduced: a fault in one worker lasted 7 to 9 s, where 4 are promised.

**Cause.** Checks ran in a worker of the idle class, which could never be exchanged with one that serves.

**Fix.** A worker serves for 2.5 to 3.3 s from its first job, and then leaves the pool until it has passed a probe. The spare takes its place. A miss takes the version out of service. The probe has the usual priority: in idle time it would starve on a full server, and keep the spare busy. A replacement that loads its own copy is probed before its first job.

A probe whose worker is killed during a load is now run again, as later ones were. It could condemn the machine, or make a version pass for random.

**Tests.** `tests/test_worker_probes.py`.

**Cost.** One inference for each busy worker in about 3 s. By arithmetic that is 1.7% for a model of 50 ms, and 15% for one of 500 ms. On a full server a probe shares a core with a job. Where workers are not forked, the lane waits for it. 
With EfficientNet-Lite2, three alternating runs of 300 photos took 20.4, 19.0 and 19.4 ms of the server's CPU each before, and 20.8, 20.3 and 19.2 after, with the aligning of inputs. The 99th percentile was 60, 58 and 59 ms, and then 54, 63 and 73. The machine was too crowded for those to show a difference.

Two floods of `tests/test_workers.py` once missed 4 and 11 queries with this change, where 3 are allowed. We suspected the probes' use of the spare worker. Six later runs of the same probing passed at a load average of 70, and the cause is not known.
