# 4702. Where the time goes at full size

These are the runs of [4700](4700-all-of-kestrel.md): JPEGs of 75 kB through Lite0 in int8, on 1,478 cores of Zen 5, at `d41debdd`. A cell for 120,000 a second has its two runs.

| | 90,000 | 120,000 | Limit | Ratio at 120,000 | How the limit was counted |
|---|--:|--:|--:|--:|---|
| A typical photo, ms | 13.3 | 26, 40 | 8.8 | 3.0, 4.5 | Two hops and a lane |
| Its slowest 1% | Missed | Missed | 16 | | The same, with each hop's slowest 1% |
| A hop, ms | 4.5 | 7.9, 9.3 | 3.7 | 2.1, 2.5 | Bare TCP between such machines at rest ([4401](4401-where-the-time-goes.md)) |
| A lane, ms | 3.0 | 3.1 | 1.4 | 2.2 | 4401's lane, scaled to this model's multiplications and these files' size |
| The fleet's cores | | 1,478 | 170 | 8.7 | That lane at this rate, with nothing idle and a free network |

## Each phase of a photo
One photo in 100 asked for a trace, and the tables have the exact answers among them. A hop counts both ways. **At 120,000 only 54% and 34% of those traces arrived,** and fewest from the worst seconds, probably because refusals used up each frontend's 50 traces a second. So its hops were slower than shown.

| ms | Median | 90% | 99% | Last | Mean of the quickest 90% | Mean of the slowest 1% | Their longest phase |
|---|--:|--:|--:|--:|--:|--:|--:|
| **120,000 a second** | | | | | | | |
| The caller is late to send | 0.1 | 0.4, 0.6 | 2.6, 2.8 | 17, 21 | 0.2, 0.3 | 0.9, 0.8 | 0% |
| To the frontend, and back | 8.3, 10.3 | 21, 25 | 36, 41 | 53 | 9.1, 11.0 | **33, 34** | **77%, 80%** |
| Held at the frontend | 0 | 0 | 0.8, 5.2 | 35, 28 | 0, 0.1 | 0.5 | 1% |
| An earlier job that failed | 0 | 0 | 0 | 36, 30 | 0 | 0.3, 0 | 1%, 0% |
| To the server, and back | 7.4, 8.3 | 17, 19 | 28, 30 | 45, 42 | 8.0, 9.0 | 18, 19 | 21%, 19% |
| In its queue | 0 | 1.8, 1.2 | 6.1, 4.9 | 15, 12 | 0.4, 0.3 | 0.9, 0.4 | 0% |
| Decoding and the model | 3.1 | 5.3, 5.4 | 8.8 | 20, 27 | 3.5 | 3.9 | 0% |
| All, of every photo | 26, 40 | 54, missed | missed | missed | | | |
| **90,000 a second** | | | | | | | |
| The caller is late to send | 0.1 | 0.6 | 3.5 | 26 | 0.2 | 2.3 | 0% |
| To the frontend, and back | 4.9 | 14.5 | 39 | 55 | 5.5 | **42** | **98%** |
| Held at the frontend | 0 | 0 | 0 | 29 | 0 | 0 | 0% |
| An earlier job that failed | 0 | 0 | 0 | 34 | 0 | 0.4 | 1% |
| To the server, and back | 4.0 | 8.0 | 14 | 40 | 4.4 | 5.9 | 0% |
| In its queue | 0 | 0 | 2.1 | 8.6 | 0.1 | 0.1 | 0% |
| Decoding and the model | 3.0 | 4.6 | 7.9 | 36 | 3.3 | 3.8 | 0% |
| All, of every photo | 13 | 29 | missed | missed | | | |

At 120,000 the quickest 90% spend 14% to 17% of their time computing, 81% to 83% being sent, and 3% waiting. At 90,000 that is 24%, 73% and 2%. Nothing on the path uses a disk.

## The machines, at 120,000

| % of their cores' time | tailcut | The tunnel, and the load itself | Stolen | Idle | Stolen: median, 90%, worst |
|---|--:|--:|--:|--:|--:|
| Callers | 5.4, 5.7 | 14 | 11, 16 | 70, 65 | 7, 26, 52 and 11, 35, 46 |
| Frontends | 11, 10 | 24, 22 | 16, 20 | 49, 47 | 16, 36, 45 and 17, 42, 53 |
| Servers | 41, 40 | 8.3, 7.7 | 8.6, 10 | 42 | 6, 21, 33 and 7, 22, 41 |

## Why the last were last
At 90,000 they were on a slower machine: 98% of the misses came while a core of their caller lost 60 ms or more. At 120,000 a little over half did. The rest waited for the network, as everyone did.

## Where speed work stops, and why
- **At 90,000 the typical photo takes 1.5 times its limit, and at 120,000 three times or more.** All of the difference is sending.
- **The next step is to send each photo once,** and before that, to measure what these machines' network carries with no tailcut on it ([4700](4700-all-of-kestrel.md#the-whole-at-120000-a-second)).
- **A quicker lane would save cores and no misses.** It is under a fifth of a typical photo's time, and none of the tail.
