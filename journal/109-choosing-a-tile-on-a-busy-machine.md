# Choosing a tile on a busy machine

*Since [entry 172](172-learning-where-it-pays.md) a parity model holds one copy of its weights.*

**Problem.** A stopwatch chooses the tiles, and a busy machine chose others than a quiet one. For Lite0 in floats, 112 pixels
fit the limit of 1.2 and 104 lose three to seven points. In int8, no size for a lone member was both good enough and quick enough.
[Entry 110](110-real-photos-measured-again.md) has the results. The timings here are on a virtual AMD EPYC whose 32 cores were all busy.

## The stopwatch
Four tiles of 112 in floats, over the model's time, in successive stretches of one sitting each:

| | Lowest | Highest |
|---|--:|--:|
| Every size in turn, the median of paired runs (as before) | 1.20 | 1.24 |
| Five runs of a size in a row, less the first; the median | 1.16 | 1.18 |
| The same, each one's fastest tenth | 1.14 | 1.18 |
| **The same, the lower quartile of paired runs** | **1.12** | **1.16** |

A size's first run finds its buffers out of the cache. The clock is now the thread's own, which changed nothing on a core to
itself and leaves out waiting on a shared one. A close call is timed again for 8 seconds. It used to get four more chances, and
its luckiest counted, which is how tiles that took 1.24 and 1.27 got in.

## We guessed wrong: it was not only noise
With that stopwatch a run still chose 104. We then found that a tile was timed as a group only if four times its lone time was
under 1.92. But a sixth of the model's time is fixed, so a lone 112 takes 0.42 to 0.50, right at that edge. Now every tile that might fit is timed.

Two more runs chose 104 all the same. On a busy machine 112 does take 1.15 to 1.2, and no stopwatch mends that. It had to get quicker.

## Large maps one member at a time
Four members' first maps are 3 to 5 MB, and spill from a core's own cache into the shared one. So the first layers now loop
over the members, and the later ones, whose weights are what is large, stay a batch. The scores are the same to the bit in int8.

| | All in a batch | With the loop |
|---|--:|--:|
| Four of 176 in int8 | 1.06-1.19 | 0.98-1.08 |
| Four of 112 in floats | 1.11-1.15 | 1.09-1.11 |
| One of 176 in int8 | 0.35-0.40 | 0.01 to 0.03 more |

A lone member pays for a loop that it does not need, so a fine-tuned int8 model holds a third copy of the weights, without one.
Putting that choice around the first layers alone cost as much as the loop. We have not run the loop on a GPU.

## Every useful size for a lone member
A lone member got the best size within each of four times. Its tiles differ by 0.01 or 0.02, which is the noise, so 176 came and went:
two runs offered 192 or 184 and then 168. It now gets every size between 0.3 and 0.55 that beats all smaller ones, and a size is dropped
by its multiply-adds and not by its time.

## Calibration error is mostly the test's own
Where agreement is 63 to 68%, on 4,000 training photos split at random 100 times, with 2,000 to measure on:

| | Mean error | Share over 0.03 |
|---|--:|--:|
| Our curve, from 1,000 photos | 0.029-0.030 | 42% |
| from 2,000 | 0.027 | 29% |
| The best of five other curves, from 1,000 | 0.029 | 37-43% |
| Perfect confidence, simulated | 0.024-0.025 | 13-16% |

Fifteen bins of 2,000 photos cannot show much less than 0.025, so we changed nothing. The held-out photos also happen to be
two points harder than the rest, and are the same for every seed, so small tiles are a little too modest.

## An attempt at 90%, and at 75% in floats
Both need the next size or two up, so we tried to pay for those by pruning. In each block we removed the channels that the others predict best, and
refitted the next layer by least squares. On 800 training photos, in floats, not fine-tuned:

| Error allowed in a block | Work at 192 | Agreement | Work at 128 | Agreement |
|---|--:|--:|--:|--:|
| none | 283 M | 87.7 | 127 M | 68.6 |
| 0.2% | 278 M | 85.6 | 123 M | 66.6 |
| 1% | 257 M | 81.9 | 112 M | 62.3 |
| 3% | 233 M | 71.6 | 101 M | 53.7 |
| (no pruning: 176 in int8, and 112) | | 85.8 | 107 M | 64.2 |

Lite0 has no channels to spare, and fewer pixels are the cheaper loss. Averaged ranges for int8 gained nothing either (85.7 against 85.8).
The loop did better, by letting 184 fit. 90% takes 200 or 208 pixels, which is 1.4 or more times the model's time and 275 kB a query.
