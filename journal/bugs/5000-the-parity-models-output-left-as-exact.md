# 5000. The parity model's output left as exact

**Who found it.** Two independent tests of real fleets at db498c4a: one with a slow model beside a quick one, and one with a canary and two deadlines.

**How it showed.** With `--k 2` and brief stalls, up to 3% of the answers that were marked `exact` were the parity model's raw output. With other sizes that output has another length, so the frontend closed its link to a sound server.

**The cause.** All of a task's jobs had the task's id, on the belief that no server holds two of them. The list of servers that a task had tried kept that true, and was also how the task found its jobs. Seven places removed servers from that list. One did so just after a job that yields had gone back to the server that turned it away. The task then lost sight of that job, and sent a smaller one to the same server under the same id. The first output took the first job's role.

**The fix.**
- Every job has an id of its own, and tasks have ids of another type, which no server sees. So an id names one bundle and one role, however routing behaves. The wire is unchanged.
- A task lists its jobs apart from the servers that it has tried. One function removes a server from those, and never one that has a job of the task.

We did not add the role to a server's reply. It would protect nothing more, and only between nodes of the newest release.

**Why nothing saw it.** The simulator's parity model gave a group of one the same output as the model, so the mix-up was a right answer there. Its rollouts also had no canary, so no job ever yielded. The audit had one code and one k.

**The tests.** The simulator now marks the parity model's outputs, and its decoder gives noise for an output of another role or size. So every schedule checks every output's role. `lab/sim/tests/canaries.rs` plays canaries with two deadlines, for each k from 2 to 9 and both kinds of code, and failed before the fix. `roles.rs` in the core has the two jobs on one server. Two of the core's tests had told a task's jobs by their shared id, and now ask the frontend whose each job is.

**The cost.** None that we could measure. A frontend of 0.6 has the bug whatever its servers run.
