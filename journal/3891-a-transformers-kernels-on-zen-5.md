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

## A real server
A release build with one lane was sent JPEGs, in turns with the bare runtime on release 0.5's static int8. The machine's load was 45 to 80. The server's CPU includes decoding, the seal and its workers' probes, which weigh more when it is partly idle. Each figure is one run's median ratio.

| | Goal | Server | Kernels and head alone |
|---|--:|---|---|
| ViT-B/16 | 0.6, **missed narrowly** | 0.61, 0.62 and 0.66 | 0.54 twice |
| DINOv2-small | 0.55, met in one run | 0.54 and 0.59, and 0.57 before the prefetches | 0.48 |

In milliseconds that is 70 to 78 for ViT and 29 to 43 for DINOv2. On plain AVX2, with both told that the processor has no more, the kernels took 0.87 and 0.80 of the runtime's time. Their loop is bound by its two multiplications. OpenVINO was not timed, and there are no kernels for Arm.

ViT's server has 154 MiB against 164 in static int8, and 244 with its parity model. Deploying and loading it took 20 to 25 s against 14, and 44 s with the parity model.
Three threads ran 60 photos through ViT in 2.8 s against 5.1, with the same bits. DINOv2 gained nothing in its one run, on this busy machine.

## Not built
- Scores in bytes would save at most 2%, and need a scale for each token and head.
- Tokens in a vector's lanes would need no reductions, but pad 197 tokens to 208.
- Scores pad 197 tokens to 224 and 257 to 288. A narrower last strip would save about 0.5% and 1.2%.
