# Loading a version beside the queries

**Problem.** Loading shares the cores with the version that is serving. `rollout` missed 0.14% on 10 cores.

**What we did.** A server that is serving builds its sessions, records its probes and times its model at nice 19. A thread cannot get
its priority back, so each step has a new one. After 20 s the remaining steps have normal priority, or a version that saturates its
servers could never be rolled back. Devices with threads of their own load at normal priority, since those threads would inherit it.
Fetching, hashing and reading the graph are still at normal priority, on servers and on frontends.

**One real server,** with one lane and one core, 93% busy with a 35 ms model, in four runs of [journal 150's script](150-beside-the-queries.py).
Commit `d9ab40e` has the alternatives.

| Loading at | Median latency while it loads | Time to load, with up to 2 s of waiting its turn |
|---|--:|--:|
| Normal priority | 38, 42, 70 and 71 ms | 1.7 to 3.0 s |
| **Nice 19** | 36.7 to 37.3 ms, as when nothing loads | 10.4 to 11.9 s |
| `SCHED_IDLE` | 36.7 to 37.1 ms | 11.9 to 13.1 s |

At normal priority the model takes twice as long while the load lasts. Two of those medians hide it, as most of their time was the wait.

**The `rollout` workload shows no gain that we can stand behind.** Shares missed, in turns:

| | Seeds | `b62e2ee` | `d9ab40e` |
|---|---|---|---|
| 30 s on 10 cores of a quiet machine | 1521 to 1524 | 0.008, 0.043, 0.016, 0.371% | 0.007, 0.017, 0.080, 0.051% |
| Two fifths of the fleet for 12 s, on 4 cores of a shared machine | 1501 to 1504 | 0.036, 0.264, 0.363, 0.015% | 0, 0.241, 1.122, 0.898% |

The demo's model loads in some 70 ms, and these runs keep their cores about four fifths busy without any load. On the quiet machine, the
worst run of each side is also the one in which every query took a fifth more CPU, which points to the host. The second commit also has
other changes to the frontend. We had no time for a control without the rollout, which is what would tell loading from the rest.

**`SCHED_IDLE` looks better there, and we have not taken it.** On the 4 cores, in turns on seeds 1501 and 1503 to 1505, it missed 0, 0.057,
0.004 and 0.034%, where nice 19 missed 0, 0.268, 0.296 and 0.004%. Our guess is that the kernel places a waking thread as if a core that
runs only `SCHED_IDLE` work were free, and does no such thing for nice 19. But on a core that is never idle, it would make one step of
Lite2's load take about three minutes, by our arithmetic, and that is when a rollback is wanted. The next thing to try is `SCHED_IDLE`
for loads, with a step that is late begun again at normal priority.

## With a control
We then ran that control, and `SCHED_IDLE` again (`9cb387d`). These are 30 s runs on 10 cores, seeds 5102 to 5107, with three fleets side by side on a quiet machine. Median and range of missed %.

| | `c4701b8` | `6dea871`, with [144](144-a-frontend-prices-its-own-cpu.md) |
|---|--:|--:|
| No rollout | 0.099 (0.021 to 0.21) | 0.037 (0.009 to 0.081) |
| Loading at nice 19 | 0.75 (0.27 to 1.2), twelve runs | 0.39 (0.25 to 0.53) |
| Loading under `SCHED_IDLE` | | 0.41 (0.29 to 0.61) |

So the rollout does cost misses there, and the priority of the servers' loading is not why. Over 95% of them have the cause `socket` or `frontend_pause`: 76 nodes and the load generator share cores that are four fifths busy,
and the frontends are the ones that wait. A rollout adds about 7 s of CPU in all. We did not find out how much of that is at normal priority. **This is not mended.** Spreading the loads over more than 2 s is the next thing to try.
