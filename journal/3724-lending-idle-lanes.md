# 3724. Lending idle lanes to one job

**The problem.** ViT-B in int8 takes 48 ms or more on one core, so it cannot meet 60 ms while other lanes stand idle. `--inference-threads` fixes the width at the start, and costs a copy of the model for each lane.
**This is a design and [a prototype](3724-lending.patch). [4100](4100-one-job-on-several-lanes.md) has what was built.**

## The server's half, which the prototype has

- Both kinds of kernel cut a run into phases of pieces, which threads claim from one counter (`crew.rs`). A thread holds no piece while it waits, so it can join or leave at any moment, and no bit depends on who did what.
- Each worker starts three more threads after its fork. They sleep on a futex in the memory that it shares with its server.
- At the end of each turn, the serving loop shares the idle cores evenly among running jobs, by writing a number there. To lend is one store and one wake-up. To recall is one store, and the thread leaves after its piece, which takes 0.05 to 1 ms.
- A lent lane still counts as free. So grants, reservations and the wire are unchanged.
- The job's own thread reads the seals after all others have left. Faults are counted for the whole process, so the reading covers their pages too.

## Measured

[This script](3724-lending.py) sends real JPEGs at random times to one server with three lanes, in turns with and without lending. Other work often took those cores, so a job alone took far longer than its usual time, and the gains are probably too low. Every photo had the same answer both ways.

| Alone, then lent | Busy | Median ms | 99th percentile | Over 60 ms | CPU ms |
|---|--:|--:|--:|--:|--:|
| ViT-B, one at a time | | 62, 35 | | | |
| ViT-B | 25% | 65, 43 | 124, 128 | 81%, 25% | 78, 90 |
| | 50% | 99, 84 | 296, 274 | 94%, 70% | 81, 89 |
| | 75% | 301, 364 | 1,796, 808 | 96%, 95% | 74, 75 |
| ViT-B, a more crowded run | 25% | 83, 81 | 238, 240 | 100%, 78% | 87, 102 |
| | 50% | 108, 73 | 446, 303 | 98%, 63% | 87, 94 |
| ResNet-50 in int8 | 25% | 24, 21 | 65, 54 | 2.1%, 0.5% | 19, 24 |
| | 50% | 29, 30 | 131, 130 | 8.2%, 12.5% | 18, 21 |

So the mechanism works, and costs 10 to 25% more CPU while cores are idle. It moves the median and hardly the tail, since the slow jobs are those that met a full server. **Lending by the server alone will not reach 0.1%.**
By arithmetic, a job of 48 ms that always finds its own lane already fits. What lending adds is a second try: after a freeze is noticed at 20 ms, a re-send on three cores can still be exact. That needs the frontend.

## The frontend's half, which is not built

1. **Lend only to a job that would be late.** A job carries the time by which its output is wanted. The server knows its cost, and lends while the work that is left exceeds the time that is left, the earliest first. Other jobs keep their one core and their usual time.
2. **Keep the two times apart.** An output says how many cores it had on average. The frontend learns a model's time only from those with one, and a speed-up from the others. Otherwise a quiet hour teaches it a time that no busy server can keep, and sound servers look gray. The prototype has that fault.
3. **Plan with a width.** A re-send's last start uses the time on as many lanes as its server has free, and routing prefers the emptiest server for it. Such a job holds those lanes as a grant does, so that they are not recalled.
4. **Time a job by its own thread.** The timer counts the process's CPU. A lent thread that loses its core in a piece makes the others spin, which could pass for an overrun.

Lend only for models of over about 10 ms, and not under a CPU quota, where idle cores are not free. ONNX Runtime fixes its threads as it loads, so models that stay on it cannot borrow.
