# 3801. Links keep the machine's congestion control

*Keeping the machine's congestion control was replaced by [4052](4052-packet-loss.md).*

**Problem.** Links took the machine's congestion control, which on our test machines is BBR. The load generator had already found that BBR holds back one upload in 700 for 60 ms.
[1380](1380-real-cores.md) saw no such thing on our links, but in 3,300 queries on loopback.

[The script](3801-congestion-control.py) sends jobs of 110 kB through `bench`'s switch, with Poisson arrivals, for 30 s. All three controls ran at once, on a busy machine. Each row is one run, and times are in ms.

| Round trip | Jobs a second on the link | Control | Median | p99 | p99.9 | Over 30 ms |
|---|--:|---|--:|--:|--:|--:|
| 4 ms | 700 | BBR | 4.4 | 5.3 | **173** | **0.19%** |
| | | CUBIC | 4.3 | 5.0 | 6.9 | 0 |
| | | Reno | 4.3 | 5.1 | 6.9 | 0 |
| | 20 or 150 | any | 4.3 to 4.6 | 5.1 to 5.4 | 6.9 to 8.5 | 0 |
| | 2 | BBR | 4.8 | 5.9 | 8.7 | 0 |
| | | CUBIC | **8.5** | **17.6** | 20 | 0 |
| | | Reno | **8.6** | **17.9** | 20 | 0 |
| 1 ms | 700 | BBR | 1.3 | 2.3 | 7.3 | **0.07%** |
| | | Reno | 1.3 | 2.1 | 5.1 | 0 |
| 0.5 ms | 2 | BBR | 0.9 | 3.2 | 5.6 | 0 |
| | | Reno | 1.6 | 3.6 | 6.2 | 0 |
| 2 ms, 1 Gbit/s for all | 150 | BBR | 3.8 | 8.1 | 12 | 0 |
| | | Reno | 3.8 | 8.0 | 11 | 0 |
| 4 ms, 0.02% lost | 20 | BBR | 4.7 | 15 | 90 | 0.28% |
| | | Reno | 4.6 | 15 | 22 | 0 |
| | 150 | BBR | 4.8 | 36 | 116 | 1.3% |
| | | CUBIC | 7.3 | 55 | 76 | **5.9%** |
| | | Reno | 6.7 | 49 | 70 | **4.1%** |

**Neither wins everywhere.** The first runs stopped at 150 a second, and favoured BBR.

- BBR stalls a link that is never idle. That fits its probe of the round trip, which allows four packets for 200 ms in each ten seconds, though we did not trace it.
- The other two start slowly again after 200 ms of silence, which costs up to three round trips. No socket option turns that off, but `net.ipv4.tcp_slow_start_after_idle=0` does. That setting was not measured here.
- They also suffer more from random loss, at which none of the three holds a deadline.

**We first chose Reno** for frontends', servers' and proxies' links. Its cost is bounded, comes when a fleet is idle, and is what most machines pay already with CUBIC. BBR's comes at peak, and by itself is more than the 0.1% that may be missed.
CUBIC was no better, and a process without privilege may choose it only where it is the default.

**What it costs.** On a machine with BBR, a rarely used link and a lossy network are slower than before. An operator's choice of DCTCP is overridden too.

## Why it was undone
A fleet with 1% loss then missed 78% to 80% ([3750](3750-one-scheduler.md)). So we played two servers of two lanes and three frontends at 150 JPEGs a second, with 1% loss and no stalls. These are missed % in runs of 6 s on a busy machine whose default is BBR. Seeds 2 and 3 ran all builds at once.

| Round trip | Reno | The machine's BBR | Release 0.5, on BBR |
|---|--:|--:|--:|
| 2 ms | 25, 29, 27 | 0.6, 3.1, 1.1 | 2.6, 13, 15 |
| 4 ms | 68, 73, 72 | 2.3, 3.6, 2.7 | 2.3, 16, 26 |

Reno won only at 700 jobs a second on one link, and the links of twelve machines carry about 80. We had weighed a rare cost of BBR against a loss of 0.02%, and not tried more. [The patch](3801-reno.patch) has the lost design.

A machine whose default is CUBIC probably fares as Reno did, and was not tried. Nearly all of Reno's misses were refusals for the `network`, and we did not separate TCP's own limit from [our pacing](3832-pacing-a-full-link.md). Several connections to each server, or asking for BBR where it is allowed, are the next things to try.
