# 3970. Twelve machines

## The question
Release 0.5 missed 25% to 35% of JPEGs on twelve machines, at four fifths of its servers' rate. The simulator says that sending jobs ahead ends nearly all of that ([3420](3420-sending-ahead.md)).
One machine cannot check it. Its switch has no real jitter, its nodes share one kernel and one host's stolen time, and 48 lanes do not fit on it.

So: with eight servers and four frontends' hosts of 8 cores each, what is missed at 2,800 and 5,000 photos a second, and why? The first runs compare the schedulers before more is built on one. Later ones measure what was built.

## Every run
There were three sets of machines, all Zen 5, with BBR unless said. Runs last 25 s, and none broke a promise. *Stolen* is what each of the four frontends' machines lost, and the last column is their misses. The figures are percentages.

| Build | Rate | Missed | Rebuilt | Stolen | Queries missed |
|---|--:|--:|--:|---|---|
| **First set** | | | | | |
| Release 0.5 | 2,800 | 7.0 | 2.2 | 0, 1, 0, 18 | 564, 594, 505, 3,228 |
| Sending ahead | 2,800 | 7.2 | 0.11 | 0, 1, 1, 26 | 0, 1, 1, 5,000 |
| The same, `plain` | 2,800 | 0.36 | 0 | 0, 1, 8, 7 | 39, 37, 64, 107 |
| Sending ahead, CUBIC | 2,800 | 0.007 | 0.03 | 0, 1, 0, 0 | 0, 1, 3, 1 |
| The same | 4,200 | 0.18 | 0.37 | 0, 0, 1, 0 | 46, 32, 83, 29 |
| **Second set,** with files and the quicker kernels | | | | | |
| One scheduler, a draft | 2,800 | 0.020 | 0 | 0, 8, 0, 1 | 0, 0, 13, 1 |
| The same | 5,000 | 1.2 | 0.10 | 0, 18, 0, 3 | 1, 1,426, 4, 5 |
| Sending ahead alone | 5,000 | 1.3 | 1.0 | 0, 34, 0, 2 | 6, 1,595, 25, 11 |
| The draft, eight lanes | 5,000 | 3.5 | 0.17 | 1, 37, 0, 4 | 4, 4,379, 5, 0 |
| The draft | 8,000 | 30 | 0.32 | 1, 43, 0, 1 | 5,369, 35,936, 10,216, 8,028 |
| **Third set,** `dbedf856` with Reno | | | | | |
| Seeds 11 to 13 | 2,800 | 0.27 | 0.02 | 8, 0, 1, 16 | 36, 0, 14, 137 |
| | | 5.8 | 0.08 | 0, 1, 48, 15 | 0, 0, 4,031, 69 |
| | | 1.7 | 0.03 | 0, 0, 38, 14 | 0, 0, 1,172, 0 |
| | 5,000 | 6.8 | 0.19 | 0, 2, 35, 18 | 0, 0, 7,957, 516 |
| | | 0.96 | 0.19 | 0, 0, 21, 17 | 3, 9, 497, 696 |
| | | 1.8 | 0.04 | 0, 0, 37, 15 | 1, 0, 2,069, 236 |
| Release 0.5, in turns with those | 2,800 | 26, 23, 25 | 2.8 to 3.1 | The worst: 32, 22, 32 | Over 2,000 on each |
| `plain` | 5,000 | 0.83 | 0 | 0, 0, 7, 14 | 75, 77, 560, 333 |
| `resend` | 5,000 | 3.0 | 0 | 7, 0, 37, 15 | 219, 2, 3,183, 307 |
| `auto` | 8,000 | 30 | 0.09 | 47, 0, 27, 16 | 33,418, 646, 10,161, 15,056 |

Two more runs of the first set are left out, since one server started too late to join them. We had no use for their figures, and did not work them out.

## What it shows
- **The goal is missed, and the servers are no longer the cause.** In the third set, frontends on machines that lost under 5% missed 27 of 293,617. A server's machine that lost a third of its CPU cost next to nothing in the first.
- **A frontend's machine that loses a fifth of its CPU decides a run.** There the causes are `client`, `network`, `frontend_pause` and `socket`. The clients' own pauses were 55% of the third set's misses under `auto`, and no change to the fleet can mend those.
- **Runs cannot rank policies here.** `plain` missed less than `auto` at 5,000, in a run that happened to have little stolen. On the quiet machines it missed 0.24%, against 0.007%.
- **The fleet answers about 5,600 a second in a flood,** where release 0.5 answered 1,800 of 6,500 on other such machines. So 5,000 is nearly nine tenths of its rate. Eight lanes gained nothing that shows.
- **Wrong guess.** We expected moving the decoding to the lanes to make a starved frontend matter little. Its CPU fell to a quarter, and it still misses a tenth or more. The tunnel and the clients run on the same machine, and its pauses are long.

## What is left
- `network` was 21% of those misses. Either the starved machine's tunnel really is slow, or its pauses still pass for a full link ([3832](3832-pacing-a-full-link.md)). That was not traced.
- Put the callers behind proxies on machines of their own, so that they can leave a starved frontend.
- Links now keep the machine's congestion control ([3801](3801-congestion-control.md)). Only the first two sets ran that way.
