# 3862. Winograd's algorithm in exact integers

**The problem.** ResNet-50's convolutions of three by three ran at 93% to 98% of the limit, and are 45% of its products. Only fewer products could help, and the bits must not change.

**The design.** F(4, 3) has fractions only in its weights' transform. We move them to the output's, times 24 on each axis. Transformed bytes then stay below 25,500 and weights below 6,300, so both fit 16 bits. Sums wrap around, and give 576 times the output modulo 2^32. Nine has an inverse there, and 64 costs six bits, so any output below 2^25 comes back whole. The planner checks that bound from the weights.

A product of halves does half as much as one of bytes, so VNNI gains a factor of two, less the transforms. On plain AVX2 both cost about the same, and weights of 8 bits cannot saturate.

| One layer of ResNet-50, in µs | AVX-512, plain | Winograd | AVX2, plain | Winograd |
|---|--:|--:|--:|--:|
| 56 pixels wide, 64 channels | 281 | 194 | about 1,000 | 560 |
| 28, 128 | 281 | 183 | 991 | 530 |
| 14, 256 | 283 | 250 | 1,046 | 610 |
| 7, 512 | 300 | not used | 1,065 | 860 |

The plain figures are those of the layers with stride two, which have as many products. On AVX-512 the whole network gains about 7%, and ResNet-18 takes 0.67 of the runtime's time.

| Option | Result |
|---|---|
| Storing transformed weights | Eight times their memory, and at 14 pixels the bus would be the limit. Not built. Transforming them in each piece takes 3.6% of the network's time. |
| Skipping the taps that fall on padding | By arithmetic 3% of the network, mostly in the same layers. Not built. |
| Unrolling the inner loop by four | 9% slower. |
| Bands of 28 tiles or fewer | 4% to 12% slower than bands of 49. |

Our first rule for when it pays overrated the input's transform, and kept it from the first stage.
