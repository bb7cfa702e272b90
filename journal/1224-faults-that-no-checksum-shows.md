# 1224. Faults that no checksum shows

**The problem.** Three faults of a server can be seen only by running the query again: a bit that flips inside one inference, a processor that is wrong on rare inputs alone, and weights that change inside an outside backend. That takes 100% more work, and a fleet has 25% to spare.
Spending all of it would check a quarter of the answers, and leave nothing for stalls. So we state these limits, and measured them with [this script](1224-detection.py) on a crowded machine.

**Inside one inference.** A bit was flipped in a value that waited in memory during a slow step. That one answer was wrong, and marked `exact`. Nothing lasts for a later check to find. A spot check meets one such job in 1,000, after it has left.

**Rare inputs.** One of five servers had a wrong `atanf` for one argument, which no probe reaches, and every query brought it out. In 12 trials it gave 100 to 600 wrong answers before it left service, with a median of 200. That took 1,000 to 6,000 such queries to the fleet.
Spot checks are a sample, so there is no firm limit, and the time depends on how often such inputs come.

**Inside a backend.** A stand-in backend got 200 queries a second after its probation, and was changed at a random moment. The slow model is the tests' `SLOW`, which adds a product of two 800x800 matrices.

| The change | Trials | Wrong answers | The last one came after |
|---|--:|--:|--:|
| Other weights, with a model of under 1 ms | 5 | 0 | |
| Other weights, with the slow model | 8 | 14 to 171, median 70 | 0.06 to 0.84 s |
| Wrong on every query and on no probe | 5 | 34 to 164, median 58 | 0.17 to 0.82 s |
| Wrong on a tenth of the queries and on no probe | 5 | 30 to 168, median 69 | 1.7 to 8.4 s |

The count hardly depends on the share that is wrong, since a fixed part of the answers is compared after they have left. The time does.

A switch to compare every answer was considered and not built. It would hold a backend to the speed of one core, and a server without `--backend` gives the same guarantee on all of its cores.

**The tests** are expected to fail: the two in `tests/test_fault_model.py`, and `test_a_slow_model_that_changes_inside_a_running_backend_gives_no_wrong_answer`.
