# What the fixes up to 697d140a cost the real job

We ran the tight point of [2161](2161-what-the-fixes-cost-the-real-job.md) in turns with 5ad347da, on 32 cores of an EPYC that ran nothing else. The load and the deadline follow from the model's time, T, which is measured before each run.

| | 5ad347da | 50fda1c1 |
|---|---|---|
| T, ms | 30.7, 32.8, 27.3 | 26.0, 38.7, 25.4 |
| Missed, % | 0.031, 0, 0.013 | 0.397, 0, 0.150 |

The two bad runs had the lowest T, and so the most load and the shortest deadlines. To tell that from a regression, we held T at 27 ms.

| | 5ad347da | 697d140a |
|---|---|---|
| Missed, % | 0.133, 0.093, 0.040 | 0.093, 0.107, 0.187 |
| Rebuilt, % | 2.95, 2.56, 2.52 | 2.80, 3.08, 3.89 |
| Inferences for each query | 1.12, 1.12, 1.12 | 1.16, 1.15, 1.16 |

The fixes take 3% more inferences. The mean share of misses rose from 0.09% to 0.13%, and the ranges overlap. The fixes were timed only together.
