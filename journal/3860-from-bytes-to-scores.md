# 3860. From a photo's bytes to its scores

**The problem.** [3460](3460-mobile-networks-in-int8.md) missed its goals on a Zen 4: a server's CPU for a photo at 0.55 of bare ONNX Runtime's for Lite2 in int8, and 0.75 for ResNet-50. On a Zen 5, where they were set, that code took 0.75 to 0.82 and 0.93 to 0.96. **Both goals are still missed.**

AVX-VNNI had never run. Before any change it gave the runtime's bits for Lite2 and ResNet-50 in both precisions, and for three mobile networks in int8, on 30 to 50 photos each.

**Where Lite2's time went.** One core did 385 billion products of bytes a second, which is 128 a cycle at 3 GHz. The limit counts products and roundings on the two multiplying pipes. Times are in µs, from quiet moments, before the last tuning.

| Layers | Limit | Before | After |
|---|--:|--:|--:|
| The float stem, with its input and rounding | 296 | 669 | 383 |
| Expansion and depthwise, 130 pixels wide | 108 | 206 | 180 |
| One such block, 65 wide | 80 | 125 | 106 |
| 33 wide | 79 | 102 | 93 |
| 17 wide | 92 | 114 | 107 |
| 9 wide | 68 | 93 | 82 |
| A projection, 65 wide | 51 | 70 | 69 |
| 9 wide | 55 | 66 | 64 |
| Pooling and the classifier | | on the runtime | 53 |
| All | 2,800 | 4,090 and the head | 3,550 |

**What changed.** The first five were written together, so their gains are read from the table and from profiles, and were not timed apart.

| Change | Gain |
|---|---|
| A model's first arithmetic is done to the photo's palette, and the stem goes a row at a time from the bytes. | 7% |
| A word holds four pixels of a column, where it held four of a row. The expansion then writes padded rows itself, and four outputs leave in one store. | 4% |
| Weights are checksummed with xxHash32's round on 128 streams. XXH3's library stops at AVX2. | From 4.3% of the time to 1.6% |
| The kernels pool and classify, so a job never enters the runtime. | Its head, and the reading of its code |
| A sum may overwrite its addend. | Not timed apart |
| Before a ReLU, a sum begins at the bits of 2^23, so one fused product converts and scales it. The stem stores four pixels at once. | 3% together |
| Bands of 4,800 pixels in place of 2,400, and larger dense ones. | 1.6% |

**Tried and dropped.**

| Idea | Result |
|---|---|
| Two rows of weights in each turn of the inner loop | 1% slower. The count of instructions was not the limit, as we had guessed. |
| Bands of 1,200 pixels, with outputs prefetched | 2% slower. |
| A checksum with no multiplication | 0.5% to 0.9% quicker, and much weaker. |
| Leaving out channels that are provably constant | Only 1% of Lite2's are, though up to 37% of a late layer's were zero on six photos. |
| Skipping words that are zero in a whole tile | Not built. Late projections could skip 7% to 31%, or up to 59% with their channels sorted by activity, which needs photos. That is at most 5% of the whole. |

One loop over a tile's pixels was too long for the compiler to unroll, so it kept all 24 sums on the stack. Those layers took up to a quarter longer, until `unrolled!`.

**Measured.** A release build's server with one lane took 24 turns of ten photos with bare ONNX Runtime 1.32, on one core of a shared Zen 5. The figure is the median of the server's CPU over the runtime's, in three runs. The photos were PNGs, which the frontend decodes. The host's other work moved the runtime's time for Lite2 between 6 and 13 ms.

| In int8 | Before | Now | Goal | The kernels alone, with checksums |
|---|--:|--:|--:|--:|
| Lite2 | 0.82, 0.80, 0.77 | 0.65, 0.59, 0.59 | 0.55 | 0.46 to 0.58 |
| ResNet-50 | 0.96, 0.93, 0.94 | 0.82, 0.84, 0.81 | 0.75 | 0.72 to 0.82 |

The kernels' share is highest when the host is busiest, and leaves the core only 250 billion products a second. Workers had no huge pages, for a reason that we did not find. Forbidding them outside a server changed that share by 0.02 at most.

Both gave the runtime's bits on 300 photos, on AVX-512, AVX-VNNI and plain AVX2, with three threads.

**Left.** In Lite2's worker, 4% of the time reads sealed code, 2% is Linux's, and 1.5% hashes the plan. The server's other processes add 0.04 to 0.05 of the runtime's time. Projections to 24, 88 and 120 channels waste part of a vector, about 2%. There are still no kernels for Arm.
