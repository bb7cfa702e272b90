# Accepting only what can be refused in time

**Found by** every outside check of the promises. [2110](2110-late-refusals-in-overload.md) tried this only in a model. Here it was built, run and undone. The code of each try is in the commit "Try ways to refuse in time, behind temporary switches".

All figures are from a development build, on a machine with load averages of 25 to 60, so counts vary by half between runs.

## Overload

Five clients flood a frontend on one core for 3 s, from up to 7,500 connections. To accept less, a socket filter drops SYN packets while the gate is a quarter of a deadline behind. Each cell has two runs.

| | Answers | Late refusals | Median lateness, ms | The worst, from when the client meant to send |
|---|--:|--:|--:|--:|
| As it is | 20,685 and 4,592 | 38,686 and 47,357 | 248 and 255 | 0.7 and 0.6 s |
| No new connections | 17,431 and 4,156 | 23,567 and 41,915 | 138 and 126 | 2.2 and 4.2 s |
| And always refuse first | 956 and 3,963 | 15,162 and 69,470 | 34 and 62 | 4.2 and 5.4 s |
| No new ones, and close those that are refused late | 1,925 and 9,296 | 14,300 and 20,102 | 66 and 60 | 3.3 and 2.3 s |

Where the frontend shared its core with the clients, refusing first by itself left 29 answers of 2,597, and 34,609 late refusals for 12,370. Dropping SYNs there once left only 1,808.

Thousands of connections are open before any overload shows, and the dropped ones return together after a second. No variant ends the late refusals. Each moves some of the wait into the client's handshake, where it is longer, and where it also hits health checks and other tenants. The audit counts that wait as lateness.

## After a freeze

A frozen process cannot shut its door, so only fixed bounds help. These are single runs with eight freezes.

| | Late refusals | Late answers | Counted as dropped | The worst wait |
|---|--:|--:|--:|--:|
| As it is | 19,646 | 0 | 0 | 2.3 s |
| A listener's backlog of 128 | 17,199 | 5 | 0 | 4.4 s |
| One of 32, and 32 streams a connection | 6,405 | 73 | 5,885 | 8.5 s |

The checker's gRPC client may not heed the limit on streams, which would explain the dropped ones.

**What cannot be had.** A refusal costs [at least 34 us](561-refusals-at-sight.md), so a thread makes about 150 in a `timeout` of 5 ms, and 1,800 in 60 ms. Every open connection may send during a freeze. To be sure of 5 ms, a frontend could keep only 150 connections and calls. Kestrel's traffic would fit, but not its bursts or idle pools, and a shorter `timeout` breaks any bound.

## What was kept

A stream waited at the gate once for each message, so its backlog left at one message a round. A message whose own `timeout` has passed now takes no turn. In two pairs of runs, a stream's late refusals fell from 718 to 438 and from 1,289 to 20. Saturated calls and streams got no fewer answers, and fewer responses past their deadline, though in one run 6,752 had no excuse where none had before. **No test shows this.**
