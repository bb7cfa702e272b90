# The figures on one machine, measured again

*Replaced by [146](146-the-final-figures.md), which measured release 0.3.*

The real-process figures in [BENCHMARKS.md](../BENCHMARKS.md) were of `4d51d4a`. Since then the frontend had changed, and the benchmark had
[stopped repeating its images](075-every-input-is-new.md). They also came from a machine that lost up to 15% of its time to its neighbours.

## How
We measured `537aa8c`, with seeds 136201, 136202 and 136203. The order and the seeds were fixed beforehand, each run was made once, and none was dropped.
For each seed, release 0.1 (`bc3ff6e`) played the first three workloads, and then `537aa8c` played all of these, three at a time on 10 of 32 AMD EPYC cores each:

`slice`, `storm`, `fast-model`; `crowded`, the same with `resend`, `calm`; `batches`, the same with `resend` and with `coded`; `night`, `lean`, `no-spares`;
`costly-parity`, `frontend-stalls` with `--client tailcut`, `uneven`; `rack-loss`, `rollout`, `overload`.

At most 0.5% of the machine's time was stolen, and the generator's lag was at most 0.7 ms at p99.9. The 63 rows are in
[one-machine-last.jsonl](data/136-one-machine-last.jsonl). They are rounded, and hold only some of the summary's fields:
not the counts for each second, the time to refuse, or whether the rollout finished. `cbccf32`, which changes when the quarantine holds a trial, came afterwards.

## What we found
No run had a violation or a broken connection, and the floor was 0.

| missed, % | limit | 136201 | 136202 | 136203 | before, median |
|---|--:|--:|--:|--:|--:|
| `rack-loss` | 0.03 | 0.124 | 0.070 | 0.087 | 0.0012 |
| `rollout` | 0.03 | 0.144 | 0.188 | 0.019 | 0.0016 |
| `crowded` | 0.1 | 0.125 | 0.128 | 0.102 | 0.17 |
| `costly-parity` | 0.005 | 0.0056 | 0.0069 | 0.0066 | 0.0056 |
| `night` | 0.02 | 0.033 | 0 | 0.0094 | 0 |
| `uneven` | 0.02 | 0.0010 | 0.0008 | 0.0021 | 0.047 |
| `batches` | 0.02 | 0.0014 | 0.0066 | 0.0049 | 0.024 |

The other workloads met their limits in every run. `night`'s bad run is 7 queries of 21,520. `uneven` and `batches` now meet theirs,
but `resend` gained as much on `batches` as `auto` did, so the credit may be the quiet machine's.

**`rack-loss` and `rollout` are 70 and 90 times worse than before.** One second holds nearly all of each `rack-loss` run's misses,
and half or more of each `rollout` run's. About a quarter were late, and the rest refused. They are the only two here in which servers are killed and started again.
They had 10 cores where they had had 15, beside `overload`. Our guess is that servers which load their models take those cores from the rest:
[release 0.1](079-the-first-rounds-figures.md) missed 0.45% and 0.32% on five cores, and had one such second in three runs on 16. But the code changed too, and inputs no longer repeat,
so it might have been a regression.

It was the cores. In turns on 16, seeds 138201 to 138203 ([rows](data/136-sixteen-cores.jsonl)), queries missed of 576,000 were:

| | `4d51d4a`, whose images repeat | `cbccf32` |
|---|---|---|
| `rack-loss` | 2, 3, 3 | 12, 5, 6 |
| `rollout` | 4, 3, 4 | 4, 10, 11 |

A 14 s `rollout` at half the size on five cores (seeds 1 and 2) missed 1.7% and 1.1% at `50571f3`, and 0.36% and 0.51% at `cbccf32`, mostly in the seconds in which servers loaded a
version or restarted. Loading runs at the same priority as serving. Lowering that is not tried: the threads that a load starts would inherit it.

**A query takes more CPU than in release 0.1:** 5% more on `slice`, 12% on `fast-model` and 30% on `storm`, where `work` rose from 1.26 to 1.35.
In frontends alone it is 13%, 19% and 37%. [Entry 131](131-where-the-extra-cpu-went.md) looks for the causes. Each release ran under its own benchmark,
and 0.1's charges a parity query one inference and repeats its images, so its misses are flattered.

## The earlier series
This is what the page said before. Its images repeated, and `32daa0b`, `7b6113c` and `7bd0633` had already changed the frontend since.
The first table's seeds are 79201 to 79203. `hedge` on `batches`, and the series on five cores, were not measured again.

The default policy, `auto`, at `4d51d4a`: median (and range) of three 60 s runs, 90 s for `night`. Most workloads are a 25th of Kestrel, with each server frozen 1% of the time.
Every answer was checked, and no promise was broken. The machine had 32 AMD EPYC virtual cores, and lost up to 15% of their time to its neighbours.

| [workload](../workloads) | servers | limit, % | missed, % | good, % | cost | |
|---|--:|--:|--:|--:|--:|---|
| `calm`: the floor | 30 | | 0 (0 to 0.033) | 100 | 1.27 | |
| `slice`: everyday stalls | 30 | 0.002 | 0.0010 (0.0007 to 0.0063) | 99.991 | 1.27 | met in two runs of three |
| `lean`: CPU servers, 77% busy | 20 | 0.01 | 0 (0 to 0.0007) | 99.994 | 1.01 | met |
| `no-spares` | 24 | 0.005 | 0.0007 (0.0003 to 0.0021) | 99.995 | 1.27 | met |
| `costly-parity`: it takes 1.45 inferences | 30 | 0.005 | 0.0056 (0.0055 to 0.053) | 99.990 | 1.46 | **missed** |
| `crowded`: servers slow as they fill | 30 | 0.1 | 0.17 (0.13 to 0.19) | 99.832 | 1.01 | **missed** |
| ... with `resend`, which only asks again | 30 | | 0.16 (0.14 to 0.20) | 99.841 | 1.00 | |
| `batches`: one batch at a time | 30 | 0.02 | 0.024 (0.024 to 0.029) | 99.973 | 1.02 | **missed** |
| ... with `resend` | 30 | | 0.022 (0.016 to 0.034) | 99.978 | 1.00 | |
| ... with `coded`, parity always on | 30 | | 0.042 (0.034 to 0.074) | 99.950 | 1.67 | |
| ... with `hedge` | 30 | | 0.26 (0.25 to 0.28) | 99.736 | 1.61 | |
| `storm`: 5% frozen, two slow | 30 | 0.05 | 0.019 (0.010 to 0.081) | 99.954 | 1.38 | met in two runs of three |
| `night`: hardly any traffic | 30 | 0.02 | 0 (0 to 0.023) | 99.981 | 1.56 | met in two runs of three |
| `uneven`: hot frontends, albums | 60 | 0.02 | 0.047 (0.0012 to 0.086) | 99.946 | 1.33 | **missed** |
| `rack-loss` | 60 | 0.03 | 0.0012 (0.0003 to 0.048) | 99.994 | 1.28 | met in two runs of three |
| `rollout` | 60 | 0.03 | 0.0016 (0.0007 to 0.0038) | 99.990 | 1.29 | met |
| `fast-model`: 3 ms | 30 | 0.005 | 0 | 100 | 1.00 | met |

In `overload`, the surge's worst second had 8,811 answers (8,683 to 8,893; 8,400 are required), and the first second after it was normal.
On `crowded` and `batches`, `auto` sends almost no parity and is no better than `resend`. In `uneven`'s two bad runs all misses but one were
late answers, as in the floor's bad run, and its worst frontend missed 0.14% against a limit of 0.1%. Rows: [136-targets.jsonl](data/136-targets.jsonl).

**It needs its cores.** Above, a fleet of up to 30 servers had 8 (5 for `fast-model`, 2 for `night`), and the rest 10 to 15. We first ran six fleets at once on 5 cores each,
in turns with release 0.1's policy (`ad8deef`), and **every median missed its limit**, in all but `batches` and `crowded` mostly by late answers. Rows: [136-five-cores.jsonl](data/136-five-cores.jsonl).

| on 5 cores | missed %, 0.1's policy | now (`b3d54e6`) | CPU us a query, 0.1's policy | now |
|---|--:|--:|--:|--:|
| `slice` | 0.044 (0.037 to 0.071) | 0.026 (0.0087 to 0.12) | 555 | 655 |
| `lean` | 0.14 (0.13 to 0.22) | 0.018 (0.0042 to 0.025) | 458 | 530 |
| `no-spares` | 0.14 (0.13 to 0.18) | 0.076 (0.0028 to 0.15) | 458 | 679 |
| `costly-parity` | 0.076 (0.015 to 0.19) | **0.30** (0.015 to 0.35) | 543 | 799 |
| `crowded` | 4.1 (3.9 to 5.0) | 0.30 (0.25 to 0.33) | 565 | 771 |
| `batches` | 0.29 (0.28 to 0.83) | 0.043 (0.035 to 0.052) | 636 | 569 |

So a query takes **more CPU than it did**, in frontends and servers together, except in `batches`. The aim was no more.
