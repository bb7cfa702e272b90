# 4100. One job on several lanes

## The problem
ViT-B in int8 takes most of a 60 ms deadline on one core, and ResNet-50 in floats can take more than all of it. Meanwhile half of the lanes are idle.
[3724](3724-lending-idle-lanes.md) showed that our kernels can take on a thread in the middle of a run. It also showed that a server which lends by itself moves the median and not the tail.

## The candidates
We built one mechanism that can play them all, and compared them in the simulator with the real frontend.

- **Lend:** every job has one lane, and borrows idle ones when it is short of time. That is 3724's design.
- **One queue:** every job takes all the lanes that it can use, in order.
- **Hold:** the frontend gives a job the fewest lanes on which it takes about half of its time. No job starts until those that run have theirs.
- **Hold and lend,** which we chose.

The fleet is [heavy.toml](../workloads/heavy.toml): six servers of four lanes, frozen 1% of the time, with 60 ms and no parity. Each cell is the missed % of 80,000 queries on seeds 4 and 5. We tuned on seed 1.
*Busy* is what one lane for each job would come to. [The script](4100-sweep.py) needs [this patch](4100-candidates.patch), which applies to `7bab1197`.

| One lane, ms | Serial share | Busy | Before | Lend | One queue | Hold | Hold and lend |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 45 | 0.07 | 50% | 1.4 | 0.059 | 0.053 | 0.011 | **0.004** |
| 45 | 0.07 | 70% | 2.7 | 0.26 | 0.29 | 0.13 | **0.11** |
| 45 | 0.07 | 80% | 5.2 | 0.94 | 2.9 | 0.81 | **0.66** |
| 45, with 5% of each core stolen | 0.07 | 50% | 10 | 0.40 | 0.39 | 0.37 | **0.22** |
| 45, on four servers of 16 lanes | 0.07 | 75% | 2.1 | 0.30 | 13 | 0.26 | **0.16** |
| 45 | 0.07 | 150% | 43 | 41 | 46 | 43 | 41 |
| 90 | 0.07 | 40% | 100 | 4.7 | 0.12 | **0.10** | 0.13 |
| 90 | 0.07 | 65% | 100 | 21 | **2.6** | 4.8 | 2.9 |
| 33 | 0.2 | 85% | 0.91 | 0.77 | 12 | 0.91 | **0.75** |
| 25 | 0.12 | 80% | 0.077 | 0.058 | 10 | 0.045 | **0.038** |
| 10 | 0.2 | 85% | 0.008 | 0.005 | 28 | 0.004 | 0.005 |

*Lend* fails a model that is slower than the deadline, because a lane that is only lent goes to the next job. *One queue* pays the serial share on every lane, which a busy fleet cannot afford. Each is the other's cure, and the width is the one number between them.

## The design
1. **A job has a `width` and a time from which it borrows.** The frontend sets both, as only it knows the deadline. A server clamps the width to what it can share, and lends idle lanes evenly (`core/server/lending.rs`).
2. **Everything is learned as if on one lane.** An output says how many lanes its job had on average, and what they saved. Each end fits Amdahl's law to that (`core/scaling.rs`), and scales a run back by the *fitted* speedup. A job that was held up then still looks slow. So gray detection, the shape of the tail and the planner needed no change, and a quiet hour teaches no time that a busy one cannot keep.
3. **Loads count lanes, not jobs.** A report says when a job as wide as the last could start, as the mean of the waits for its lanes.
4. **A server that cannot share is a lag,** like a far one. That covers release 0.5, a server of one lane, and one that left the model on ONNX Runtime.
5. **The worker's own thread starts the others,** between two pieces, when a byte in shared memory says so. They end with the run or when they are recalled. A start costs it 25 µs, and a job on one lane pays one load for each piece. The prototype's sleeping threads, futex and unsafe code were not needed.
6. **The hang timer divides CPU time by the job's lanes,** since a thread that waits for a piece spins. A job that overruns loses what it has borrowed.
7. **No more lanes are shared than there are cores,** and `available_parallelism` counts a quota. A probe of a worker takes its core out of the share. With five workers and a model of 45 ms, one is running 7% of the time.

## Each choice by itself
| Choice | Point | Without | With |
|---|---|--:|--:|
| Fewer lanes as servers pass 75% busy | 33 ms at 85% | 6.1 | 0.75 |
| | 45 ms at 80% | 0.48 | 0.66 |
| A job that borrows counts towards *busy* by its pace, or lending makes a fleet seem idler | 33 ms at 85% | 1.2 | 0.75 |
| A job that is sent again is wider; rebuilt % with Lite2's parity model | 22 ms at 50% (0.22 before) | 0.20 | 0.08 |
| | 28 ms at 50% (0.31) | 0.26 | 0.03 |
| | 28 ms at 75% (0.38) | 0.32 | 0.17 |
| | 45 ms at 50% (1.6) | 0.31 | 0.04 |
| Reports for the last job's width, in place of a guess at the frontend; seed 1, three lanes of four | 45 ms at 50% | 0.056 | 0.035 |

The wider second job turns rebuilt answers into exact ones, and misses a little more: 0.008% against 0.003% at 75% busy, which is four queries.
The core that is left to a probe was not measured by itself.

## Wrong guesses
- **That wider is safer.** A target of 0.4 of the deadline gives the 45 ms model three lanes, and it missed 0.035% where two missed none. Nearly all of those had met a stall. We did not trace why.
- **That the earliest deadline should get all idle lanes.** It missed as many as an even split, which wastes less.
- **That lending needs a job's progress.** A fixed time before the deadline did as well as lending always, and needs nothing from the worker.

## Convolutions in floats
A layer was one piece, so ResNet-50 in floats could not be shared. It is now cut into bands of pixels and slices of channels, with the same bits. These are medians of three turns in ms, on Emerald Rapids beside much other work. ONNX Runtime took 83.

| Pieces, least pixels, least channels | One thread | Two | Four |
|---|--:|--:|--:|
| One piece | 83 | 68 | 60 |
| 8, 98, 64 | 81 | 54 | 40 |
| 4, 98, 128 | 82 | 51 | 41 |
| **8, 98, 128** | 81 | 49 | 35 |
| 8, 196, 128 | 78 | 50 | 41 |

The kernels and the runtime are about level on that model, so the race at load could have gone either way. A model of over 25 ms now stays on the kernels unless the runtime is a fifth quicker. Depthwise blocks in floats are still one piece, and the fit finds that out.

## Real processes
**The goal of 0.1% at 60 ms is not shown for any of the three models.** [heavy_models.py](../benchmarks/heavy_models.py) ran once, with real JPEGs, on a quiet EPYC with 32 virtual cores. All three models took about two deadlines or more on one of them. Each row is one run. None of those that ended broke a promise.

| Model | Ms on one core, as first measured | Deadline, ms | A second | Servers' CPU in use | Missed | Median, ms |
|---|--:|--:|--:|--:|--:|--:|
| ResNet-50 in floats | 146 | 182 | 66 | 48% | 0 of 3,871 | 52 |
| DINOv2-small in int8 | 114 | 60 | 105 | 63% | **13%** of 4,120 | 41 |
| ViT-B/16 in int8 | about 270 | about 340 | 44 | | **22 of 2,850**, with its warm-up | |
| Lite2 in int8, sharing | 25 | 60 | 765 | 62%, 61% | 0 of 12,072; 0 and 0.05% rebuilt | 19, 18 |
| The same, not sharing | 25 | 60 | 765 | 63%, 64% | 1 of 12,080; 0.10 and 0.08% rebuilt | 19, 20 |

- Our script's time limits cut off all three runs of ViT-B. Its row is from the progress line of the first, and its answers were not checked.
- The first measure of a model's time is too high: Lite2 then took 20 ms, not 25. So these fleets were less busy than was meant, and Lite2 was not tried at 85%.
- The deadlines of 182 and 340 ms are 1.25 runs on one core. Freezes were not scaled with them, which makes those rows easier than the goal.
- DINOv2 needed all four lanes, and four in five of its misses were for want of room or in queues. It took nearly two deadlines on one core, where one lane a job would answer nothing. Its long phases have only four or six pieces.

On a crowded Emerald Rapids, two servers of two lanes missed 33% of DINOv2's queries, against 54% before. A new thread there waited 3 ms for its core, whether it was started or woken.
Beside a server and a frontend of release 0.5, 600 queries got one and the same answer, and none was missed.

## What stands in the way
- **A processor that takes longer than about 1.5 deadlines** needs every lane for each job, and a server is then one queue with a long job. The simulator gives 0.13% at 40% busy, and 2.9% at 65%.
- **Probes cost one inference for each worker every 3 s.** That is 38% of a core for a model of 250 ms on four lanes, and wide jobs need only half of those workers.
- **A piece that loses its core stalls its job.** Pieces add into their outputs, so no other thread can repeat one.
- **ONNX Runtime fixes its threads as it loads,** so a model that stays on it still needs `--inference-threads` ([3723](3723-threads-that-spin.md)).

## A server's time to be ready
We only measured it. On the crowded machine Lite2 in int8 took 1.9 s, against 1.0 with release 0.5, which has no kernels there. Comparing the parity model's sizes with ONNX Runtime was 0.9 s of that. The runtime runs each size's probes twice, once whole and once without its head. ViT-B took 3.3 s, of which 1.7 went to planning and that comparison.
