# 1381. The floor of the real job, and why we are far above it

After [1380](1380-real-cores.md), all five points of [the real job](../benchmarks/real-job.md) still fall short, and Envoy misses less in 12 of 15 runs.

## The floor
[1381-floor.py](1381-floor.py) plays drawn arrivals and times through one queue that foresees every job's time and every stall. It is a model fitted to measured times, and no
replay of a run. It serves in order of arrival, so it is an estimate and no proven bound. The overhead is a job's time over the bare runtime's. Figures are missed %.

| Overhead | Smaller jobs | `tight` | `tight-busy` | `usual` | `peak` | `albums` |
|--:|---|--:|--:|--:|--:|--:|
| 1.0 | none | 0.015 | 0.034 | 0.001 | 0.099 | 0.116 |
| 1.0 | up to 5% | 0.000 | 0.000 | 0.000 | 0.003 | 0.018 |
| 1.1 | none | 0.121 | 0.349 | 0.121 | 2.342 | 0.583 |
| 1.1 | up to 5% | 0.000 | 0.003 | 0.003 | 0.760 | 0.116 |
| 1.24 | none | 1.052 | 2.828 | 2.968 | 9.976 | 2.797 |
| 1.24 | up to 5% | 0.001 | 0.088 | 1.313 | 8.666 | 0.882 |

Our jobs took 41 to 42 ms where T was 33.5, which is 1.24. At that overhead the ideal queue is far from three of the goals, and at 1.1 it still fails two.

## The causes, largest first
1. **The seal.** In a profile of `usual`, the runtime had 47.6% of all cores, the rest of the workers' time 8.4%, self-checks 1.7% and the serving loop 1.3%.
   Of that 8.4, `crc32fast` was 6.6. The reader's other checksum is chosen only without `vpclmulqdq`. Zen 3 has that and no AVX-512, so it keeps the slow one.
   In a trial, choosing the other took the workers' own share from 16.3-16.7% of the runtime's to 13.0-13.5%, in three runs each on a host that stole 4 to 14%.
2. **Smaller jobs are not small here.** The bundle says 0.45 of the model's time. Without VNNI, and with its own seal, the most faithful took 0.68, and 3 to 4 ms more to encode and send.
   So 5% of them free under 2% of the lanes. When time is short, the sizes with 88 to 93% agreement are often taken in its place.
3. **The deadline leaves less than it seems.** Decoding and the margin took 8 ms at the median, and 20 ms or more for one query in a hundred.
   At `tight` that left 62 ms, and one job in 200 took 58 ms or more without queueing at all.
4. **Our scheduling.** With T at 33.5 and a version between the steps of 1380, we missed 1.6% of `tight`, 6.7% of `tight-busy`, 4.7 to 6.3% of `usual` and 18% of `peak`.
   We cannot foresee a slow job, so some that start late are wasted. At `usual`, a quarter as many jobs as queries were turned away or cancelled, and a row crossed the
   network 1.27 times. Late binding was not built. At `tight` it crossed 1.25 to 1.29 times, mostly for smaller jobs sent as a precaution.

## The previous release
`7f21f53` ran once at each point, in turns with the published runs and on the same machine. T differed, so few of these have a like run to compare with.

| | `tight` | `tight-busy` | `usual` | `peak` | `albums` |
|---|--:|--:|--:|--:|--:|
| Seed | 7311 | 7311 | 7312 | 7312 | 7313 |
| T, ms | 30.9 | 25.4 | 24.8 | 24.9 | 34.0 |
| Missed % | 10.4 | 55.4 | 33.3 | 47.6 | 19.1 |
| Jobs a query | 1.47 | 1.01 | 0.78 | 0.65 | 1.05 |

T ranged from 24.7 to 36.6 ms within half an hour. The mean time, or the runtime's throughput, would probably set the points more steadily than the median does.

[This patch](1381-zen3-checksum.patch) gives Zen 3 the quicker checksum. It has not been applied.
