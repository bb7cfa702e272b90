# 741. What the later mends cost

`tailcut bench` played four workloads on `8b21706` and on `7bd8e75`, in turns, on a 32-core AMD EPYC that ran nothing else. So these figures take in [the first mends' costs](512-what-the-mends-cost.md).
Each cell gives seeds 7201, 7202 and 7203. No run had a violation.

| | | missed % | good % | frontend CPU, us a query | server CPU, us a query |
|---|---|---|---|---|---|
| `slice` | before | 0.00035, 0.0017, 0.001 | 99.993, 99.995, 99.994 | 268, 274, 279 | 356, 362, 368 |
|  | after | 0.00069, 0, 0.0014 | 99.995, 99.997, 99.995 | 332, 350, 333 | 418, 449, 427 |
| `busy` | before | 0.0029, 0.00098, 0.0023 | 99.988, 99.993, 99.992 | 263, 253, 246 | 309, 293, 278 |
|  | after | 0.0023, 0.002, 0.0013 | 99.99, 99.991, 99.993 | 304, 301, 291 | 330, 328, 316 |
| `rack-loss` | before | 0.00052, 0.00069, 0.0019 | 99.994, 99.995, 99.993 | 290, 294, 283 | 378, 392, 373 |
|  | after | 0.00087, 0.0012, 0.0017 | 99.994, 99.995, 99.993 | 344, 346, 328 | 439, 443, 416 |
| `overload` | before | 33.3, 33.1, 33.2 | 66.68, 66.85, 66.8 | 254, 244, 240 | 301, 292, 285 |
|  | after | 33.3, 33.4, 33.2 | 66.69, 66.59, 66.78 | 279, 321, 277 | 298, 341, 295 |

**Misses are level, and `slice` is far inside 0.1%. By the medians, a frontend spends 14% to 22% more CPU on a query, and a server 2% to 18% more.** In the second run after, the machine's CPUs waited 102 s for its host,
where the other five waited 3 to 15 s. All of it is kept.
