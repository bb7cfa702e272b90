# 1731. Kestrel at full size, before worker processes

This is the page as it stood after [1570](1570-late-binding-and-kestrel-on-real-machines.md). [benchmarks/kestrel.md](../benchmarks/kestrel.md) has the present figures.

Kestrel is a photo app that wants 99.9% of 120,000 queries a second answered within 60 ms. **On shared virtual machines, tailcut held that in one run of three.** With real photos it was far from its goal of 0.5% missed.

Each run lasts 60 s after 5 s of warm-up, in turns with release 0.3 (`7f21f53`). Every answer was checked, and none broke a promise. [The rows](data/1731-kestrel.jsonl) have each machine's figures.

Figures are percentages. **Missed** queries had no answer in time, and **good** ones had the model's own label in time. The **floor** is the misses that the clients' own pauses explain.
**Stolen** is the CPU time that the median and the worst machine lost to neighbours.

## 120,000 queries a second
`kestrel` has 200 frontends, and 750 servers that stall, slow down and crash. A small model really runs, and an injected 32 ms stands in for a bigger one. Release 0.4 is `b0340ba8`.

| Seed | Release | Missed | Floor | Good | Rebuilt | Stolen: frontends | racks |
|---|---|--:|--:|--:|--:|--:|--:|
| 21871 | 0.4 | **0.080** | 0.016 | 99.91 | 0.27 | 5, 15 | 3, 17 |
| | 0.3 | 2.0 | 0.57 | 97.94 | 1.9 | 10, 25 | 9, 40 |
| 21872 | 0.4 | **0.26** | 0.088 | 99.73 | 0.23 | 3, 12 | 1, 17 |
| | 0.3 | 1.2 | 0.48 | 98.82 | 0.50 | 7, 16 | 7, 21 |
| 21873 | 0.4 | **0.28** | 0.076 | 99.71 | 0.29 | 5, 21 | 4, 22 |
| | 0.3 | 0.49 | 0.097 | 99.50 | 0.35 | 7, 16 | 5, 19 |

**Give frontends CPU that they can count on,** since a stock client cannot leave a starved one in time. Frontend machines that lost under 5% missed 0.024%, and those that lost over 10% missed 1.1%.
Under 0.3 they missed 0.092% and 2.6%. That is the fairer comparison, as its runs were noisier.

The main [causes](../docs/monitoring.md#what-is-wrong-and-what-to-do) were `slow_model`, which includes a slow network, `frontend_pause` and `client`. Over half of the misses were late responses, and not refusals in time.

## JPEGs and a real model
Twelve frontends decode JPEGs for 120 one-lane servers of EfficientNet-Lite2, each frozen 1% of the time. Release 0.4 is `30bf78b9`.
The bare runtime took 27 ms on the median machine, but a job took 37 ms of CPU under load. **So 4,200 a second was 130% of what these servers could do,** and we added a pair at 80%.

| Load, seed | Release | Missed | Floor | Good | kB a query | Stolen: frontends | racks |
|---|---|--:|--:|--:|--:|--:|--:|
| 4,200 a second in 60 ms, 15701 | 0.4 | **58** | 5.8 | 41.8 | 153 | 9, 70 | 1, 27 |
| | 0.3 | 67 | 5.8 | 32.9 | 506 | 6, 65 | 2, 46 |
| 15702 | 0.4 | **58** | 6.6 | 41.5 | 153 | 9, 70 | 1, 33 |
| | 0.3 | 62 | 8.1 | 37.6 | 382 | 14, 64 | 1, 23 |
| 15703 | 0.4 | **66** | 6.6 | 34.1 | 145 | 14, 70 | 1, 23 |
| | 0.3 | 64 | 6.5 | 36.3 | 431 | 9, 64 | 2, 14 |
| 2,600 a second in 93 ms, 15704 | 0.4 | **9.6** | 5.1 | 90.2 | 255 | 8, 72 | 3, 39 |
| | 0.3 | 13 | 5.6 | 86.5 | 371 | 4, 66 | 1, 49 |

- **One frontend lost two thirds of its CPU, and nearly all its queries.** In the last pair the other eleven missed 1.4%, against 5.8% under 0.3, whose run had a second starved machine. A query sent 1.2 rows of 203 kB, against 1.8.
- **Overload costs far more than the excess** when a job takes three fifths of the deadline. Over a third of the jobs that ran gave no answer in time. Most misses were `no_room` and `server_queue`.
- On machines twice as quick, an earlier commit missed 2.6% at 4,200 a second, as frontends raced for free lanes. They now reserve them, which we have not measured on such machines.

## Limits
- There was no TLS, and inputs were repeated, which is kinder than real uploads. Clients ran on their frontends' machines. The uncounted warm-up of `kestrel` missed up to 5%.
- Only release 0.3 was run behind proxies, where it missed 2.1% to 5.8%, and over 95% once the network was full. It missed 1.4% to 3.1% of `kestrel-busy`.
- The machines were AMD EPYCs whose speeds differ twofold. Their network is a tunnel that uses their own cores, with a round trip of 2 ms at best.
