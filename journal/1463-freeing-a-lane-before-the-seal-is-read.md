# 1463. Freeing a lane before the seal is read

**The problem.** The seal's reading holds a lane for 5% of a job ([1460](1460-reading-the-seal-at-the-speed-of-memory.md)), though a server may have cores to spare.

**The trial.** With [this patch](1463-early-lanes.patch), a worker tells the core that its inference has ended, and a second worker starts the lane's next job during the reading.
We overloaded one server of one lane with Lite2, on five cores of a busy Zen 5, in turns.

| In 6 s | As it is | With the patch |
|---|--:|--:|
| Exact answers | 314, 338, 327, 302 | 282, 282, 296, 280 |
| CPU for each, ms | 20.2, 19.2, 19.5, 21.3 | 22.5, 22.6, 21.6, 22.5 |

We had expected 4% more answers, and got 11% fewer. Two servers lost in three runs of three too, and four noisier pairs on one server were split.
We suppose that each job now starts on a core that has just been idle, with cold caches, but did not profile it. It was not tried on a quiet machine, and was dropped.

The next thing to try is the reverse: keep inferences on one thread, and hand the reading and the output to another.
