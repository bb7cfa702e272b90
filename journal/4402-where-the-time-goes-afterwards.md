# 4402. Where the time goes, after the changes to proxies, the scheduler and the decoder

This is the run of [4401](4401-where-the-time-goes.md) again, at `72101559`, with the same limits. It is still a quarter of Kestrel. The machines were other Zen 5s, no input was repeated, and there were three seeds. A cell has their range.

| | Measured | Limit | Ratio |
|---|--:|--:|--:|
| A typical photo, ms | 15.2 to 16.1 | 10.3 | 1.5 |
| Its slowest 1% | Missed | 17.7 | |
| A lane, ms | 5.2 to 5.4 | 2.9 | 1.8 |
| The fleet's cores | 596 | 87 | 6.9 |

The phases are of about 22,000 exact answers in each run, so they leave out the 2.2% to 2.7% that were missed.

| ms | Median | 90% | 99% | Last | Mean of the quickest 90% | Mean of the slowest 1% | Their longest phase |
|---|--:|--:|--:|--:|--:|--:|--:|
| The caller is late to send | 0.1 | 0.5 to 0.6 | 2.8 to 3.5 | 14 to 21 | 0.2 | 2.1 to 2.3 | 0% |
| Through the proxy to the frontend, and back | 4.6 to 4.8 | 11 to 13 | 31 to 35 | 51 to 53 | 5.0 to 5.4 | **34 to 38** | **90% to 94%** |
| Held at the frontend | 0 | 0 | 0 | 0.3 to 3.2 | 0 | 0 | 0% |
| An earlier job that failed | 0 | 0 | 0 | 35 to 38 | 0 | 1.0 to 1.2 | 3% to 4% |
| To the server, and back | 3.7 to 3.9 | 7.8 to 8.4 | 13 to 15 | 64 to 92 | 4.1 to 4.4 | 6.1 to 7.1 | 3% to 6% |
| In its queue | 0 | 0.1 to 1.0 | 4.5 to 5.9 | 12 to 20 | 0.2 to 0.3 | 0.2 to 0.7 | 0% |
| Decoding and the model | 5.2 to 5.4 | 7.5 to 8.1 | 12 to 13 | 23 to 30 | 5.5 to 5.8 | 6.1 to 6.7 | 0% to 1% |
| **All, of every query** | 15.2 to 16.1 | 27 to 30 | missed | missed | | | |

The quickest 90% spend 36% of their time computing, 61% being sent and 3% waiting, and none on a disk.

| % of their cores' time | tailcut | The tunnel, and the load itself | Stolen | Idle | The most stolen |
|---|--:|--:|--:|--:|--:|
| Callers | 9.5 | 21 | 11 to 14 | 56 to 59 | 54 to 62 |
| Frontends | 10 to 11 | 24 | 10 to 13 | 53 to 55 | 48 to 53 |
| Servers | 37 to 38 | 5.4 | 5 to 7 | 50 to 53 | 21 to 26 |

## Why the last were last
They were on a slower machine. Three callers of 36 had 76% to 91% of each run's misses, and lost 20% to 62% of their CPU. Servers, their faults and their links were given as the cause of 359 misses in 2,699,648 photos. [4701](4701-the-earlier-pages-for-many-machines.md#give-callers-cpu-that-they-can-count-on) has the misses by what the caller lost just then.

## Where speed work stops, and why
- **The typical photo is within twice its limit.** The hop to a server now takes what bare TCP does.
- **The tail is the caller's machine,** which [nothing that we tried](4400-a-quarter-of-kestrel.md#what-we-tried-for-the-callers) mends.
- **The cores are seven times their limit.** A factor of 1.9 is the lane, whose virtual cores share real ones, and 1.3 the frontends. The rest is mostly idle servers. On one machine, 0.1% held only up to [50% to 63%](4153-the-first-figures-for-capacity.md) of the lanes' bare rate.
