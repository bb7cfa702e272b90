# 1620. Worker processes

**The problem.** An input that crashed the runtime, or hung in one operator, ended its server. A bundle that killed its load ended every server at each restart. Frontends could only guess at the cause, from silence.

**The rule.** The serving process runs no model. A loader loads one version and then only forks workers.

**Choices.**
- **The serving loop speaks to workers itself,** through shared memory and a socket. A thread for each lane would have been simpler, and costs two more wake-ups.
- **Time limits count a worker's CPU time,** so no freeze or crowd gets an input blamed. That replaced the watchdog's ticks, and the second try of a load that had only starved.
- **A cancelled job's lane is free at once,** and the next job takes a spare worker.
- **A load or a check that starves in the idle class is killed and begun again,** which needs no privilege.
- **A change in the seal is replayed in a fresh fork,** and not in a fresh load. Damaged code is mended by a reload, and no longer by an exit.
- **We stop a load short of the cgroup's limit,** since Kubernetes has the kernel end the whole container there.
- The threads that helped to read the seal are gone, as the kernels check weights while they use them.

**Figures,** on six cores of a busy Zen 4 virtual machine. Each is one run, by [1341's script](1341-overhead.py), [1462's](1462-memory.py) and [this one](1620-workers.py). A job's time has the new kernels in it, so it does not show what workers alone cost.

| | Before | After |
|---|--:|--:|
| A job's time and CPU over the bare runtime's: Lite2 | 1.12, 1.13 | 0.86, 0.88 |
| ResNet-50 | 1.11, 1.12 | 0.90, 0.91 |
| The same in workers, without the kernels | | 1.07, 1.06 |
| ResNet-50 in int8, twice | 1.14, 1.16 | 1.09, 1.11; 1.08, 1.09 |
| Six lanes in MB, where the bare runtime takes 379 and 807: ResNet-50, ViT-B | | 234, 536 |
| ViT-B's peak in a rollout, over its file | | 4.5 |
| Three real models, idle | | 0.43% of a core |
| What a query loses by stopping a job: the median, and 9 in 10 | | 1.8 and 8.9 ms |

**A quick model pays.** On a third of `slice`, in three turns, a server's CPU for each query went from 444-542 µs to 761-851, and its memory from 75 MB to 137. The median rose by 0.1 to 0.4 ms, and misses did not change.
Beside the wake-ups, each job now has its own reading of the code, where outputs that waited for the injected delay had shared one. We kept no inline path. It would need the model in the serving process, and no graph shows that a model cannot crash.
Our first build took 1,040 µs. The list of mapped pages is now kept until a page fault, and each page is fetched while the one before is read, which took 1.4 MB from 233 µs to 135 by itself.

**What went wrong.**
- **Each worker first found its own used pages,** by splitting the library's mapping into 1,600 parts. That takes a lock which all processes with the library share. When the host took a quarter of the CPU, workers waited there for seconds, and good inputs were quarantined. The loader now does it once, at the usual priority.
- **A fresh worker is slow.** Its first parity job of Lite2 took 1,900 page faults and 8 to 10 ms more, and later ones none. Each lane's worker now runs the model and the smaller jobs first. One that replaces a lost worker does not.
- ONNX Runtime 1.32 starts a telemetry thread though its API is told not to. Only a variable stops that, and a loader must have no other thread when it forks.
- A worker that had been killed could still take a job from its socket, which was then reported as a crash. It now marks each job as begun.

**Not measured well.** The figures above are from before the first two of those mends. Afterwards the host took 31% of the CPU, and ResNet-50 in int8 came to 1.13.
By [1343's script](1343-rollouts.py), a rollback in overload then took 3.6 s soon after a rollout, and 12.2 s later, where a start and its load took 6.0. A rollout missed 20% in its worst five seconds, beside 5% with no order.
