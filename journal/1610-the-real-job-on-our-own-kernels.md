# 1610. The real job on our own kernels

Lite2 now runs on [our own kernels](1600-kernels-of-our-own.md), in [worker processes](1620-worker-processes.md), so we measured `0d071a4e` on two fresh random seeds. [real-job.md](../benchmarks/real-job.md) has the method and every run.

- tailcut had missed more than Envoy in 11 of 15 runs, with about 1.2 times its CPU. It now missed less in all ten, with 0.89 to 1.01 times. The seeds and machines differ, and no change was measured by itself.
- Four of the five points still fall short. The three worst runs had the three lowest T, and `usual` falls short with three misses in all.
- We had expected the host to take much of the CPU. It took at most 0.1%, so that explains no miss.
- A backfill in the background got 75% done. That does not repeat the 93% of [1601](1601-what-a-trace-of-late-binding-showed.md), and is under the 82% below, though of 591 photos a second and not 496.
  Live photos also missed up to 0.23%, at a deadline of 74 ms, where they had missed none at 87 ms. We have not found the cause of either.

## The earlier results
Each run lasted 15 s, on 32 virtual cores of an AMD EPYC that ran nothing else. The first two seeds ran `850c075`, and the third ran `a22193c` on another such machine.

| Point | Seed | T, ms | tailcut missed % | Good % | Rebuilt % | Envoy missed % | With hedging |
|---|--:|--:|--:|--:|--:|--:|--:|
| `tight` | 29919 | 37.2 | 0.00 | 99.98 | 0.3 | 0.28 | 0.19 |
| | 31763 | 25.1 | 2.75 | 96.80 | 5.3 | 1.64 | 5.21 |
| | 45333 | 28.3 | 0.81 | 98.90 | 4.0 | 0.56 | 4.70 |
| `tight-busy` | 29919 | 28.5 | 28.90 | 70.49 | 5.6 | 8.09 | 3.18 |
| | 31763 | 25.1 | 25.45 | 73.88 | 5.1 | 3.11 | 10.86 |
| | 45333 | 31.7 | 0.79 | 98.84 | 4.1 | 0.48 | 6.51 |
| `usual` | 29919 | 33.0 | 1.14 | 98.56 | 4.3 | 15.59 | 4.87 |
| | 31763 | 24.6 | 17.80 | 81.77 | 4.2 | 10.79 | 21.89 |
| | 45333 | 31.9 | 0.29 | 99.44 | 3.2 | 1.27 | 1.98 |
| `peak` | 29919 | 37.6 | 3.23 | 96.48 | 4.9 | 0.45 | 1.19 |
| | 31763 | 25.0 | 33.67 | 65.97 | 3.1 | 11.17 | 29.59 |
| | 45333 | 28.5 | 14.25 | 85.37 | 4.6 | 28.81 | 1.44 |
| `albums` | 29919 | 25.4 | 21.48 | 77.99 | 4.4 | 15.60 | 17.62 |
| | 31763 | 24.6 | 15.28 | 84.46 | 4.5 | 15.09 | 13.88 |
| | 45333 | 24.5 | 17.00 | 82.45 | 4.7 | 22.72 | 26.63 |

With seed 29919, the host took 5.3% of the CPU from tailcut's `tight-busy`, 1.7% from its `albums`, and 5.1% from plain Envoy's `usual`. Elsewhere it took at most 0.3%.

**Compare only within a row, and loosely.** The model takes 25 to 45 ms here, so T jumps about. Where it came out low, the deadline was shorter and the fleet much busier than intended, for both systems.

These percentages pool all three seeds, weighted by their rates of queries. Envoy has its better setting.

| Point | Missed (goal) | Good (goal) | Rebuilt | Envoy missed | A tenth of that |
|---|--:|--:|--:|--:|--:|
| `tight` | 1.35 (0.05) | 98.36 (99.85) | 3.6 | 0.91 | 0.09 |
| `tight-busy` | 19.28 (0.1) | 80.16 (99.7) | 5.0 | 3.97 | 0.40 |
| `usual` | 7.50 (0.01) | 92.16 (99.9) | 3.9 | 9.30 | 0.93 |
| `peak` | 19.01 (0.1) | 80.64 (99.7) | 4.1 | 12.45 | 1.24 |
| `albums` | 17.88 (0.05) | 81.67 (99.85) | 4.6 | 17.83 | 1.78 |

Every point misses its goals for missed and good, and the goal of a tenth of Envoy's misses. All meet the limit of 5% rebuilt.

## The earlier backfill
```sh
PYTHONPATH=harness .venv/bin/python benchmarks/backfill.py --bundle BUNDLE --photos PHOTOS --seconds 25
```

In one run of `a22193c`, 16 servers could do 496 photos a second. Live photos came at half that rate, with a deadline of 87 ms.

| Beside them | Live missed | Work done, of the most |
|---|--:|--:|
| Nothing | 0 of 6,364 | 51% |
| A backfill with `priority=background` | 0 of 6,288 | 82% |
| One with only a minute's deadline | 0 of 6,380 | 96% |

Both backfills meet the goal of under 0.05% missed. Only the second meets that of 85% done.
