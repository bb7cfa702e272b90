# 981. What the mends cost on `slice`, once more

The mends of late refusals changed how a frontend takes turns, and on a crowded machine they [seemed to cost much CPU](800-dispatching-held-the-thread.md). So `tailcut bench` played `slice` on `8b21706` and on `ee4d70b`, in turns,
on a 32-core AMD EPYC that ran nothing else. Each cell gives seeds 7301, 7302 and 7303. No run had a violation.

| | missed % | good % | frontend CPU, us a query | server CPU, us a query |
|---|---|---|---|---|
| before | 0, 0.001, 0.0021 | 99.994, 99.994, 99.996 | 277, 283, 285 | 355, 367, 365 |
| after | 0.00035, 0.0014, 0.0007 | 99.996, 99.994, 99.994 | 348, 354, 340 | 423, 429, 409 |

**Misses are level. By the medians, a frontend spends 23% more CPU on a query, and a server 16% more.** That is about [what the earlier mends had cost](741-what-the-later-mends-cost.md), 22% and 18%. The other three workloads were not played again.
