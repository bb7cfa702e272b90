# Models under a memory limit

**Found by** an independent test with a real limit at `5ad347da`, where a model that did not fit got its server killed. We tried five kinds in a container of 500 MiB, with four lanes.

| The models | What happened |
|---|---|
| One of 180 MB, one of 350 MB, or four of 150 MB | They were refused, as they should be. |
| A small one whose every job takes 150 MiB | It loaded. Under load the kernel killed workers, and Kubernetes would have ended the whole container. |
| Six of 60 MB | They loaded together and all were refused, though some fit. |

**Fix.** A load measures the most that its worker needed for the probes, and needs that much room for each lane and the spare. Watching every job instead would cost each a reading of the cgroup's files. A load that runs short of memory is tried once more, and such tries take turns.

Two more gaps were found by reading, and have no tests. Threads that opened bundles at once all counted on the same room, so under a limit they take turns. An upload to Triton took five more copies of the model unchecked, and now asks for room for three.

**Tests.** `tests/test_memory_limits.py`.

**Cost.** A version that fitted only while most lanes were idle is now refused, and needs fewer `--lanes` or more memory. A model is checked only as it loads, so a later one can still take the room that its jobs need.
