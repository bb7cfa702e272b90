# 1601. What a trace of late binding showed

We logged every event of every query at the real job's points and beside a backfill, on a Zen 3 whose host took 3 to 15% of the CPU.

## A backfill was stopped at random
Beside live traffic it got 66 to 82% of the servers' work done, and the goal is 85%.

- **A live query now waits up to a third of a job for a lane to come free,** before it stops one. By itself that gained nothing: 68%.
- The trace showed why. A server told every frontend of a job's start but the job's own, which therefore took the lane for idle. With that told too, it was 93% on a noisy host, and then 75% on a quiet one. So the goal is not met, and we have not found the rest.

Each figure is one run of 12 to 25 s, and the hosts differed.

## Smaller jobs were not smaller
They took 24 to 33 ms where the model took 30, and in one run none was tried in 20 s. In simulation, with a wider spread of times too, four of the points miss 30 to 50 times as much without a quicker job.
A worker's first parity job paid 1,900 page faults, so workers are now warmed. And a size that had once been slow was never timed again, so it now gets another try after 256 queries. Neither was measured by itself.

## What made no difference
Some misses had waited up to 30 ms in a server's queue before it turned them away. These are simulations with a sigma of 0.2, in missed %, on one seed.

| | `tight-busy` | `peak` | `peak` at 70%, with pauses | 120 servers, 3 ms apart |
|---|--:|--:|--:|--:|
| As it is | 0.26 | 0.68 | 0.49 | 0.20 |
| No further wait for a job that runs long | 0.31 | 0.60 | 0.46 | 0.29 |
| No early grants | 0.30 | 0.60 | 0.48 | 0.19 |
| Giving up at even odds, or at one in eight | 0.25, 0.28 | 0.84, 0.58 | 0.50, 0.49 | 0.17, 0.26 |
| A quarter of the backups | 0.26 | 0.71 | 0.53 | 0.21 |
| Never asking first | 0.19 | 0.60 | 0.39 | 0.63 |

We kept none of them. The time of a job and of its smaller stand-in outweigh all of these.
