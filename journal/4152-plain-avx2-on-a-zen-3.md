# 4152. Plain AVX2 on a Zen 3

**The problem.** [3864](3864-plain-avx2.md) timed AVX2 only on a Zen 5 with its other instructions hidden. Rented machines are often Zen 3, where two virtual cores share one real one. There a lane took 14.5 ms for Lite2 with its photo on an idle machine, and 22 ms with all 32 cores busy, against 25 for a worker with OpenVINO.

**The limit.** AVX2 multiplies 32 pairs of bytes into 16 bits in one instruction, and takes two more to widen and add them. Rows whose weights fit 16 bits together can share those two. [This program](4152-loops.c) times such loops on a Zen 3, in ns for one row and vector.

| Rows in a group | Instructions for each | Idle machine | All cores busy |
|---|--:|--:|--:|
| 1 | 3 | 0.362 | 0.517 |
| 2 | 2.5 | 0.294 | 0.425 |
| 4 | 2.25 | 0.276 | 0.377 |
| 8 | 2.13 | 0.253 | 0.347 |
| 4, centred by an offset | 2.5 | 0.312 | 0.425 |
| 8, centred | 2.25 | 0.266 | 0.369 |
| 4, with the wide sums in memory | 2.25 | 0.269 | 0.391 |

Lite2's pointwise layers have 25 million such products. In pairs that is 10.5 ms of a busy core, and no grouping can go below about 8.

**Wrong guess.** Only two of a Zen 3's four pipes multiply, so we counted multiplications. Then an offset would pay: it lets a group's weights add up to 257 in size, and makes groups 1.6 to 2.2 times as long. But the time follows the count of all instructions, and the offset's addition takes back what the length gains. It was not built.

**What changed.** Each figure is the time over that before the change.

| Change | Lite2 | ResNet-50 | DINOv2-small |
|---|--:|--:|--:|
| The sorted rows' offsets are looked up once for each piece, and no sum is spilled. The loop had 74 instructions for 40 of arithmetic. | 0.92 to 0.94 | 0.94 to 0.95 | |
| Pairs of pairs, up to eight rows, and a transformer's rows are sorted too | 0.95 to 0.98 | 0.98 to 1.03 | 0.86 |

Those are from an Emerald Rapids with its other instructions hidden, in two series of turns.
On a real Zen 3, one series of 25 turns gave these over the time before both. Lite2's times varied by half within it.

| | The first change | Both |
|---|--:|--:|
| Lite2, median ratio; least times | 0.81; 0.90 | 0.89; 0.92 |
| ResNet-50 | 0.78; 0.78 | 0.73; 0.74 |

So the longer groups pay for ResNet-50, and may cost Lite2 a little there. A transformer was not timed on it.

**Left.** An expansion needs four pixels in a tile, which leaves registers only for pairs. Depthwise layers, 13% of Lite2, widen each product by itself.
