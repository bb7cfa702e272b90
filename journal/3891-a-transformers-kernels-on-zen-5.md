# 3891. A transformer's kernels on Zen 5

## The problem
[3500](3500-transformers-in-int8.md)'s kernels took 0.70 to 0.74 of the time of the runtime's static int8 for ViT-B here, and 0.60 to 0.63 for DINOv2-small, with no server around them. The goals were 0.6 and 0.55 with one.

ViT-B needs 16.2 billion multiply-adds of bytes, and 0.7 billion of 16 bits at half the rate. A core did 390 billion a second when its other thread was idle, and 240 to 270 when that was busy. So the roofline is 45 ms, or about 70. We measure that peak between runs, and compare only runs that took turns.

## What was changed
| Change | Gain |
|---|---|
| A checksum in vectors, epilogues in registers, six tokens' norms side by side, and patches cut in vectors | 8% for ViT and 7% for DINOv2 together. XXH3 alone had taken 4.5% of ViT. The others were not timed apart. |
| **One prefetch in each turn of the inner loop** | 10% for ViT (69.4 to 62.6 ms), and 5% for DINOv2 |

**The prefetches** had been issued between tiles, 12 to 130 at a time. A profile showed nearly nothing on them, and we concluded that the kernels were at their limit. The parity model gave it away: its time was 9 ms plus its multiply-adds, as if memory and arithmetic took turns. Now the address moves a few bytes in each turn, so most prefetches repeat a line and cost nothing.

**The checksum** is Fletcher's two sums for each of 64 columns of words, with the second rotated, and then XXH3 of those. It shows any damage to one word. A test shows it for the same bit of two words in a column, which plain Fletcher can miss. It has no proof of strength beyond that. Each block is checked just after each use, so threads need no order.

## Not built
- Scores in bytes would save at most 2%, and need a scale for each token and head.
- Tokens in a vector's lanes would need no reductions, but pad 197 tokens to 208.
- Scores pad 197 tokens to 224 and 257 to 288. A narrower last strip would save about 0.5% and 1.2%.
