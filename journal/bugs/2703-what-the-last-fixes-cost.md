# What the fixes up to 8ed40073 cost the real job

We ran the tight point as in [2554](2554-what-the-third-fixes-cost.md), with seed 4471, in turns with 5ad347da.

| | 5ad347da | 8ed40073 |
|---|---|---|
| T, ms | 31.6, 34.1, 31.9 | 32.9, 25.3, 30.0 |
| Missed, % | 0.016, 0, 0 | 0, 0.177, 0.060 |
| Rebuilt, % | 0.70, 0.66, 0.54 | 0.33, 4.17, 0.80 |
| Inferences for each query | 1.10, 1.05, 1.07 | 1.04, 1.15, 1.07 |
| A job's time on its server, ms | 33.2, 30.9, 31.3 | 33.3, 33.8, 32.0 |

Two runs of the new code missed more than the limit of 0.05%, and none of the release did. They also had the lowest T, and so the most load and the shortest deadlines. So these runs neither show a regression nor rule one out. The fixes were timed only together.
