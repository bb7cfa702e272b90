# 2362. What the later fixes cost the real job

We ran the tight point of [2161](2161-what-the-fixes-cost-the-real-job.md) again, at 6c9beb74 and 5ad347da in turns, three times each with one fresh seed. The machine had 32 cores of an EPYC, and ran nothing else.

| | 5ad347da | 6c9beb74 |
|---|---|---|
| Missed, % | 0, 0.015, 0.016 | 0.017, 0.015, 0 |
| Rebuilt, % | 0.36, 0.52, 0.66 | 0.18, 0.37, 0.62 |
| Inferences for each query | 1.02, 1.06, 1.08 | 1.04, 1.07, 1.08 |
| A job at its server, ms | 33.3, 29.7, 30.5 | 32.2, 31.4, 31.8 |
| The model as timed just before, ms | 35.4, 31.6, 32.5 | 34.6, 30.6, 32.1 |

No run missed more than one query, so the two cannot be told apart. Against the model's own time, jobs took 0 to 2.7 ms longer. The whole run took 3% more CPU at the median. The fixes were timed only together.
