# 512. What the mends cost

`tailcut bench` played four workloads on `8b21706` and on `3364f3e`, in turns, on a 32-core AMD EPYC that ran nothing else. That commit has the first mends of all the listed bugs, and not
most of those that attacking them led to. Each cell gives seeds 7101, 7102 and 7103. No run had a violation.

| | | missed % | good % | frontend CPU, us a query | server CPU, us a query |
|---|---|---|---|---|---|
| `slice` | before | 0.0014, 0.0021, 0 | 99.993, 99.992, 99.997 | 286, 298, 312 | 374, 388, 406 |
|  | after | 0.001, 0.001, 0.00035 | 99.995, 99.994, 99.996 | 317, 327, 367 | 394, 413, 489 |
| `busy` | before | 0.0069, 0.0023, 0.0088 | 99.985, 99.99, 99.98 | 258, 264, 268 | 287, 298, 299 |
|  | after | 0.0056, 0.0023, 0.031 | 99.983, 99.992, 99.958 | 288, 302, 386 | 308, 332, 475 |
| `rack-loss` | before | 0.0012, 0.00069, 0.62 | 99.995, 99.994, 99.377 | 301, 288, 306 | 388, 367, 414 |
|  | after | 0.00087, 0.001, 0.01 | 99.995, 99.993, 99.985 | 352, 344, 430 | 448, 434, 620 |
| `overload` | before | 33.2, 33.1, 33.4 | 66.77, 66.86, 66.59 | 257, 249, 254 | 296, 287, 295 |
|  | after | 33.3, 33.3, 34 | 66.74, 66.72, 65.98 | 282, 303, 346 | 311, 321, 392 |

**Misses are level, and `slice` is far inside 0.1%. A frontend spends 10% to 22% more CPU on a query, and a server 5% to 18% more,** going by the first two seeds. In the third, the machine's host was busy:
its CPUs waited 192 s in the run before and 793 s in the run after, where the other four waited 11 to 50 s.

We did not trace where the CPU goes. Servers now [verify their weights after every run](233-wrong-until-the-next-probe.md), which for a large model costs far more than for the demo's here.
Frontends hash inputs with BLAKE3, and look at the clock and their memory for each response. All of it is kept.
