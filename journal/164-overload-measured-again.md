# Overload measured again, and the memory for a photo's pixels

It replaces the figures of entries [161](161-overload.md) and [166](166-one-deadline-for-a-photo.md). The runs are in [cost.md](../benchmarks/cost.md). All were on 8 cores of a shared 32-core machine whose load average was mostly 12 to 60.

## Whose are the late answers?
`bench` counts 1,100 to 5,300 late answers in the first second of a flood. But it times a query from when it was due, and it falls 90 to 200 ms behind while it opens its connections.
So `overload.py` now also sends 300 probes a second from another process, timed by the kernel. Straight to a frontend, none of 25,647 answers was late, in 18 runs. Through a proxy a few were, and [that is mended](163-late-at-the-proxies.md).

| Thousands offered | Seeds, to a frontend | Through a proxy |
|---|---|---|
| 42 | 14883045, 15229283, 15326896 | 10998301, 1686016, 9129101 |
| 90 | 15308499, 15495993, 2944591 | 13067707, 324900, 8668219 |
| 220 | 12013429, 5860908, 9911729 | 11902965, 3968887, 4885448 |

We guessed the capacity too low at first. A series at 30, 60 and 150 thousand, on `dceb141`, answered nearly all of 30, and 37 to 42 thousand in the floods (37 to 47 through a proxy).
A trial before that, at a load average of 50, answered 20 of 60 and 32 of 125. The gate did not change in between, so **a busy machine can halve these rates,** and the gain on entry 161 is not the gate's.

About one 1080p answer in 2,000 is still late by the uploader's clock, and none through a proxy or at 640x480. We infer that the uploader's kernel takes the whole file at once, and that a frontend which is slow to read it
counts only its longest wait and not their sum. The sum would spend the deadline of every slow upload, so we left it.

## Small photos at five times the capacity: not mended
They keep 66% to 78% of the best rate. In a profile the decoder had 69% of the core and wasted none of it. The other 30% read and refused 2,900 uploads a second, at about 100 us each. No function had over 4%.

| Tried | |
|---|---|
| Workers at the serving thread's priority, so that it wakes less often | 429 and 420 a second, against 396, 369 and 383. That is still under 80%, and every tensor would wait behind photos. Not kept. |
| Leaving uploads unread, as the gate does with tensors | Not built. It would win at most a fifth, and make refusals late that now come in time. |
| Compiling the decoder as one unit | 6.5 and 6.8 ms for 1080p, against 6.4 and 6.5. Not kept. |

Those 1080p files have 456 kB, where entry 165's had 293 and took 4.4 ms. Over half of the time is Huffman decoding, which goes by the bytes. We found no way to 4 ms.

Patient uploads reached 145 MB, mostly in their connections' buffers. With 256 waiting in place of 384, the most was 125.

## Losing a quarter of a core
`starved.toml` is only a third busy on this machine, and missed none (seeds 18942, 26918, 8036 with a neighbour; 2611, 12005, 16593 with a quota). At twice the rate it missed 0, 2.5% and 4.2% with a neighbour
(6723, 4846, 29347) and 12%, 2.6% and 0 with a quota (20515, 22583, 14230), nearly all in the socket. We then ran it in turns with a fleet that loses nothing, and by then the machine had gone quiet: neither missed any
(15002, 10697, 32120). So we infer that other work took more than the quarter, but **we have no control for the bad runs.** The same goes for the hot frontend's (seed 11430164, against 2473776 and 7606142).
One more of its runs ended early, when the script tried to pin a thread that had just gone.

## One photo could take 600 MB
A 64-megapixel PNG or WebP is a small file, and only JPEGs can be decoded at a reduced size.

| | |
|---|---|
| A lower limit on pixels for those formats | It does not bound two at once, nor a progressive JPEG. Not built. |
| A lease from the memory for bodies | A queue of bodies could leave no room to decode any of them, and one large photo would shut out other uploads. Not built. |
| **The header says what decoding takes. Beyond 4 MiB, photos wait their turn for a budget of their own** | Kept. One that could never fit is told what to raise. |

| The frontend's most MB, with eight sent at once | Before | After |
|---|--:|--:|
| PNG, 64 megapixels | 514 | 23, refused |
| WebP, 64 | 604 | 23, refused |
| PNG, 16 | 163 | 101 |
| WebP, 11.6 | 169 | 95 |
| Lossless WebP with alpha, 8.1 | 157 | 95 |
| Progressive JPEG, 9 | 161 | 95 |

Each is one run, with blank photos. It gives up two things: the largest photos need a flag, and tenants wait for each other's. Large bodies and large photos can fill their budgets at once, which would be about 165 MB. We did not run that.

## A core for each photo worker, again
Entry 166 could not show its worth, so we removed it (`eddd996`). In `photos.py 500-in-flood`, run in turns, small photos then had a p99 of 36, 16 and 16 ms, against 11, 9.9 and 10, and one run refused 0.73%. It is back.

## Two things that `status` got wrong
- **It did not name a server that was alive but slow.** It now names those that most of their frontends call `slow`, if they are under half of the servers.
- **A version's counts vanished soon after it was unloaded,** at the first query for a newer one, and a bad canary's misses with them. They now stay for an hour. Our first test passed on the old code, since the core
  holds a bundle a little longer. It takes three rollouts.

## Release 0.2's figures, which cost.md no longer has
Five frontends saturated five servers at 105,000 to 125,000 queries a second, at 40 to 48 us on each side. A query on `slice` cost 554 us (499 to 564), where release 0.1's cost 523 (479 to 580), and one on `uneven` 561 to 590.
600 photos a second of 500x375, for a model that takes floats, used 0.85 to 0.95 cores with a p99 of 5.2 to 6.4 ms. On one thread, the hot frontend was late for 76% to 89%.
