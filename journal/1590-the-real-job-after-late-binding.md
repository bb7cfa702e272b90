# 1590. The real job after late binding

After [1440](1440-late-binding.md) and [1460](1460-reading-the-seal-at-the-speed-of-memory.md), all five points of [the real job](../benchmarks/real-job.md) still fall short. Seeds were drawn at random, and no run was repeated or left out.

## The previous release
`7f21f53` ran once at each point with seed 29919, in turns with `850c075` on one machine. T was 30 ms or less in all five runs.

| | `tight` | `tight-busy` | `usual` | `peak` | `albums` |
|---|--:|--:|--:|--:|--:|
| T, ms | 25.3 | 26.7 | 27.0 | 30.0 | 25.3 |
| Missed % | 32.39 | 71.27 | 24.31 | 29.08 | 21.51 |
| Good % | 67.03 | 28.65 | 75.44 | 70.63 | 78.17 |
| Rebuilt % | 3.1 | 1.4 | 3.1 | 3.3 | 3.3 |
| Jobs a query | 1.32 | 0.81 | 0.85 | 0.77 | 0.91 |
| Servers' CPU a query, ms | 43.3 | 36.1 | 33.5 | 33.1 | 33.0 |
| CPU that the host took, % | 0.0 | 2.7 | 0.0 | 1.0 | 0.0 |
| `850c075` at its nearest T, ms | 25.1 | 25.1 | 24.6 | 25.0 | 25.4 |
| Its missed % | 2.75 | 25.45 | 17.80 | 33.67 | 21.48 |

At a like T, `tight` gained tenfold and `albums` gained nothing. The `peak` runs are too far apart in T to compare. At `tight-busy`, 3,547 of the release's misses were put down to decoding.

## The published runs in more detail
Each system has its jobs a query, its servers' CPU a query in ms, and the percentage of CPU that the host took. The last four columns count tailcut's misses by cause.

| Point | Seed | T, ms | tailcut | Envoy | With hedging | No room | Server's queue | Slow model | Other |
|---|--:|--:|---|---|---|--:|--:|--:|--:|
| `tight` | 29919 | 37.2 | 1.02, 37.0, 0.0 | 1.00, 30.4, 0.0 | 1.10, 34.4, 0.0 | 0 | 0 | 0 | 0 |
| | 31763 | 25.1 | 1.11, 38.2, 0.0 | 1.00, 31.1, 0.0 | 1.17, 35.8, 0.0 | 9 | 43 | 107 | 5 |
| | 45333 | 28.3 | 1.12, 39.5, 0.0 | 1.00, 29.6, 0.0 | 1.18, 38.1, 0.0 | 4 | 28 | 7 | 4 |
| `tight-busy` | 29919 | 28.5 | 0.87, 37.9, 5.3 | 1.00, 33.2, 0.0 | 1.16, 34.4, 0.0 | 1126 | 536 | 228 | 272 |
| | 31763 | 25.1 | 0.90, 35.7, 0.2 | 1.00, 29.6, 0.0 | 1.15, 34.1, 0.0 | 993 | 610 | 429 | 60 |
| | 45333 | 31.7 | 1.05, 39.7, 0.0 | 1.00, 32.2, 0.0 | 1.16, 38.9, 0.0 | 19 | 28 | 0 | 5 |
| `usual` | 29919 | 33.0 | 1.01, 41.1, 0.1 | 0.99, 38.5, 5.1 | 1.09, 36.0, 0.0 | 46 | 36 | 0 | 2 |
| | 31763 | 24.6 | 0.90, 33.4, 0.0 | 0.99, 29.3, 0.0 | 1.06, 31.3, 0.0 | 1057 | 638 | 0 | 15 |
| | 45333 | 31.9 | 1.01, 39.5, 0.0 | 1.00, 32.4, 0.0 | 1.08, 34.0, 0.0 | 6 | 12 | 0 | 4 |
| `peak` | 29919 | 37.6 | 0.99, 40.3, 0.3 | 1.00, 30.5, 0.0 | 1.03, 33.2, 0.0 | 198 | 32 | 0 | 6 |
| | 31763 | 25.0 | 0.75, 30.0, 0.0 | 1.00, 27.5, 0.0 | 1.04, 28.8, 0.0 | 2692 | 862 | 1 | 22 |
| | 45333 | 28.5 | 0.90, 34.1, 0.0 | 0.99, 31.9, 0.0 | 1.05, 28.9, 0.0 | 979 | 350 | 0 | 8 |
| `albums` | 29919 | 25.4 | 0.84, 35.8, 1.7 | 0.98, 31.1, 0.0 | 1.06, 32.3, 0.0 | 1382 | 373 | 5 | 26 |
| | 31763 | 24.6 | 0.90, 34.2, 0.0 | 0.98, 30.2, 0.0 | 1.08, 31.4, 0.0 | 945 | 357 | 1 | 17 |
| | 45333 | 24.5 | 0.88, 34.0, 0.0 | 0.98, 31.1, 0.0 | 1.06, 32.6, 0.0 | 1152 | 319 | 4 | 12 |

- **Most misses are overload.** In the ten runs with T under 29 ms, Envoy's workers still took 27.5 to 33.2 ms of CPU a query. In the other five we missed 0 to 3.2%.
- **A job took 1.05 to 1.45 times the CPU of Envoy's,** and 1.22 at the median. That counts the seal's helper threads, and smaller jobs as jobs.
- **The machine's speed moves within a row too.** At `peak` with seed 45333, plain Envoy missed 28.8%, and with hedging 1.4% straight afterwards.
- Three runs rebuilt over 5%, and the most was 5.63%.

A steadier T, such as the mean that [1381](1381-the-floor-of-the-real-job.md) proposed, is still untried. The runs of `10ab555` that 1380 and 1381 discuss are in `git show a22193c:benchmarks/real-job.md`.
