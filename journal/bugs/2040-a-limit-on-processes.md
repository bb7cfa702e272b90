# A limit on processes aborted a server

**Found by** an independent test of the surroundings at `5ad347da`. Four seconds at the limit aborted a server with a backend, and left another loading for ever.

**Cause.** Three places started threads with a call that panics. So does Tokio's pool for blocking work, if its last thread has ended for want of work.

**Fix.** A probe or a load that gets no thread runs on its caller's. The node's pool keeps its threads, so work waits for one. A load that fails for want of a process, a thread or a descriptor is the machine's fault: it is tried again, and stops no rollout.

**Test.** `test_a_server_outlasts_a_limit_on_threads`. **Cost.** A few idle threads in each node.
