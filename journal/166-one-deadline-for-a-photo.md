# One deadline for a photo, and more photos than a core can decode

**Problem.** Without a `timeout`, a photo had two more seconds for decoding. Past its capacity a frontend answered seconds late, and held hundreds of megabytes.

## The rules
- **The deadline counts from the last byte,** less the longest that any part of the body waited for us. Otherwise a frozen frontend, whose full buffers
  hold the client up, would find a fresh last byte on waking, and answer late.
- **The header says what decoding takes,** by constants for a quick core. We weighed learning them, and did not build it: an estimate that has risen
  refuses the very photos that would bring it down again. For the same reason the time left for the model is the best that its median has been.
- **A job that must wait needs room for twice its time, and no more jobs run than there are cores.** With neither rule, one core that was offered
  about its capacity of 1080p photos answered 102 of 142 a second, in one run on a shared machine.
- **Memory.** `--max-buffered-mb` went from 256 to 80. Small photos with long timeouts still reached 255 MB, mostly in their connections' buffers, so a
  queue's length is bounded too. A bound of 512 gave the figures below. It is now 384, which we did not measure.

Each tenant and kind of work now has a plain queue, in place of shared threads that passed turns round.

## Measured
`benchmarks/photo_overload.py`: a frontend on one core, a 15 ms model and a 60 ms deadline. These are three runs of each build on a 32-core AMD EPYC
virtual machine, with the five scenarios side by side and fresh arrivals each time. "Before" is `b62e2ee`, in an earlier sitting. The figures are answers in time each second.

| | At capacity | At twice | At five times | Late, in a run | Most MB |
|---|---|---|---|--:|--:|
| 640x480, before | 233, 0, 319 | 617, 590, 670 | not measured | over 1,900 | 263 |
| now | 400, 525, 576 | 478, 590, 563 | 410, 483, 413 | 0 | 109 |
| 1080p, before | 98, 72, 87 | 101, 96, 105 | 70, 64, 80 | over 700 | 370 |
| now | 123, 95, 112 | 110, 133, 126 | 114, 117, 80 | 1 or 2 | 89 |
| 12 MP, before | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | over 300 | 418 |
| now | 9, 10, 2 | 17, 20, 6 | 3, 19, 6 | 0 | 164 |
| 640x480 with a 2 s `timeout`, now | 638, 585, 590 | 567, 614, 597 | 328, 512, 502 | 0 | 157 |
| 12 MP with a 2 s `timeout`, before | 15, 13, 14 | 12, 11, 13 | 10, 9, 12 | 0 | 433 |
| now | 27, 32, 29 | 28, 31, 29 | 19, 26, 26 | 0 | 109 |

At twice its capacity a frontend keeps 89% or more of its best rate. At five times it keeps 72-86% for 640x480 and 63-93% for 1080p, and 51-90% with the long `timeout`: every refused body is still read,
on the same core. Misses end within 0.2 s of a flood of 640x480 photos or patient ones. A few 1080p photos are missed even at a third of capacity, so that figure says
nothing for them. We did not trace the late 1080p answers, which are about one in 2,000.

**A 2.7 MB photo barely fits in 60 ms.** It takes 25 ms on a quick core and over 40 on one whose sibling is busy, and it can never wait behind another.
Such photos want the `timeout` that their refusal names.

## What we got wrong
We took out [entry 44](044-a-core-for-each-photo-worker.md)'s core for each worker, as one mechanism fewer. In a flood of camera photos, small ones then had a p99 of
27, 15 and 26 ms at the socket, against 11, 7.9 and 8.6 before, and up to 0.37% were refused. With it back they have 10, 33 and 17, and 0, 0.25% and 0 are refused. That is
still worse than before, when a small photo could not be refused for waiting, and we have not found why.
