# 7101. A passing fault in a load was taken for a verdict

**Found by** an independent test of servers at db498c4a.

**How it showed.** Two killed loaders set two sound machines against each other for good. A burst of queries during a probe had a sound version rolled back. A loader that started on another kind of core ended its server. While mending those we found three more: two kills of a loader, or a thread that it could not start, stopped a rollout, and the lack of a thread could leave a model without its seal.

**Cause.** Each place sorted errors in its own way, and took what it did not know for the model's doing. A recording that failed for any reason became an empty testimony. A probe's limit went by the wall clock, and the trace left out a probe that overran. The size of the cache counted as a library. A loader's errors reached its server only as words.

**Fix.** Only the model's own doing counts against it.

- A loader that is killed while the kernel counts no kill for memory, or that lacks a thread or a descriptor, is the machine's fault, and is tried again every 2 s. A crash must happen twice.
- Neither that nor want of memory is swallowed by a recording, a probe or the seal, and neither ends a server that reloads its reference.
- A check that finds no worker takes nothing out of service, and a worker is probed without a thread of its own if none can be had. Under a low `pids.max` both had cost a sound version its queries.
- A probe's limit is in CPU time, and traces are compared only if they cover the same probes.
- Loaders compare the cache only for a model whose bits depend on it, and then try 32 times to start on the right kind of core.

A panic of the kernels' planner already fell back to the runtime.

**Test.** `test_a_load_that_meets_a_passing_fault_refuses_nothing` and `test_killed_loaders_do_not_set_two_sound_machines_against_each_other`. All five cases failed before, and so did `test_a_server_that_can_start_no_thread_or_process_keeps_its_workers_and_serves`.

**Cost.** A model that crashes its loader is loaded twice before it is refused. A rollout waits, and does not fail, for as long as someone kills its loaders.

**Left.** Want of memory still stops a rollout, since a version that can never fit looks the same. Tokio panics if it cannot start a fetch's first thread just after a trial thread has started. That ends only the fetch, which is tried again.
