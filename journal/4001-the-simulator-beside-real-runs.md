# 4001. The simulator beside real runs

## The problem
It gave the control of `goals.py` 0.008% where real processes missed 0.96% ([3833](3833-faults-on-a-real-model.md)), and `plan` and `tune` advise from it.

## What was wrong
We expected TLS or TCP's window. Traces ([4000](4000-where-a-busy-fleets-misses-come-from.md)) showed that each hop costs only 0.9 ms beyond its round trip. The gap was in the jobs' own times.

| Run times, in ms | Median | 90% | So sigma is |
|---|--:|--:|--:|
| Zen 3, one lane a server | 14.7 | 18.5 | 0.18 |
| Zen 3, two lanes, beside an emulated network | 19.2 | 26.5 | 0.25 |
| Eleven Zen 3 machines of seven lanes | 21.1 | 26.9 | 0.19 |
| 56 machines of seven lanes | 5.5 | 8.2 | 0.31 |

The simulator assumed 0.1, and now assumes 0.25. A node's pauses also have their own random numbers now, so that two policies meet the same ones.

## The fit
Each simulation has its real run's rate and median run time, and is the mean of three seeds. The real runs are single ones of 12 to 24 s. These are missed %, with rebuilt % in brackets.

| | Real | Sigma 0.1 | 0.2 | 0.25 | 0.25, and 2% stolen |
|---|--:|--:|--:|--:|--:|
| Three zones | 1.4 (2.9) | 0.01 (0.4) | 0.06 (1.3) | 0.09 (2.1) | 0.74 (3.5) |
| A third of the servers vanish | 1.9 (4.2) | 0.14 (2.0) | 0.29 (3.1) | 0.48 (3.6) | 1.3 (3.7) |
| A zone goes dark | 2.4 (3.7) | 0.75 (3.4) | 1.7 (3.6) | 2.5 (3.6) | 4.5 (3.6) |
| Two of five servers slowed | 2.5 (3.7) | 1.2 (2.8) | 1.9 (4.1) | 2.4 (4.5) | 4.0 (4.7) |
| A link at 0.8 | 10.2 (3.9) | 3.7 (3.0) | 6.1 (3.3) | 7.5 (3.2) | 9.9 (3.1) |
| One thin link | 1.1 (3.7) | 0.03 (0.7) | 0.68 (0.9) | 0.88 (1.6) | 1.3 (2.9) |
| Sixteen lanes, 4 ms away | 0 of 7,998 (0.7) | 0 (0.5) | 0.02 (0.7) | 0.05 (1.1) | 0.16 (2.2) |

The last column also has `--round-trip-ms 0.6` where there is a network. **We chose it on these runs, and checked it on no others.**

With the default alone, the first two rows are still too kind. Those fleets were nearly 90% busy, where 4% more time for a job triples the misses, and a real job's time drifts by more than that from second to second.
Stolen time is no default, since it also pauses every frontend, which sets a floor that no number of servers lowers.

## What is left
A copy of a photo costs a simulated machine no CPU. On real ones, whose network was a tunnel, it cost about a millisecond at each end. So the simulator cannot show an overload that feeds on its own copies.
