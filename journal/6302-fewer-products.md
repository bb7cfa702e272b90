# 6302. Fewer products

**The problem.** The kernels are three fifths of a server's CPU ([6300](6300-where-a-photos-cpu-goes.md)). We timed each layer of Lite0 and Lite2 on a Zen 5, and counted its vector products. In their quickest tenth of runs, the layers in int8 took 1.08 and 1.04 times what those need at two a cycle. So only fewer products can save much.

Each figure is the model's time over that before the change, in turns on one core.

| Change | Lite0 | Lite2 |
|---|--:|--:|
| A band of the stem keeps the two rows that it shares with the last. An odd quad of an expansion gets a tile of its own, where it was done twice: that was an eighth of a layer seven pixels wide. | 0.986 | 0.995 |
| The last 24 outputs of a layer are *folded*. They took two vectors for each word of input, and now take three for each two words, whose sums are added at the end. | 0.992 | 0.986 |
| Three rows that lie in two quads are blended into one, which halves their products. | 0.990 | 0.996 |

With plain AVX2 the last changed nothing (0.997 and 0.996), and nothing is folded there. Intel's processors were not timed.

With huge pages too, models that we had not tuned on took 0.92 of their time (MobileNetV2, with random weights), 0.95 (ResNet-18), 0.97 (Lite2 in floats) and 0.96 (a ViT of 384 channels, with random weights). Every output was the same as before, and Lite0, MobileNetV2 and ResNet-18 gave it with plain AVX2 and with AVX-VNNI too.

## What lost

**A third multiplier.** Products of bytes, of halves, of words and of floats all share two pipes. Every mix that we timed did at most 7.3 instructions a nanosecond, as each does alone.

**Skipping words of zeros.** Only 17% to 30% of the bytes that most late projections read are not zero. But 52% to 74% of each pixel's words have such a byte, and a lone pixel needs a load for each product. Sorting the channels by how often they are zero gives 27% to 61%, and needs the user's photos.

**Skipping bytes of zeros** ([the program](6302-sparse.c)). It lists a pixel's bytes that are not zero, and interleaves the weights of each four with eight shuffles. These are two runs, beside the dense tile.

| Pixels, inputs and outputs | Not zero | Time, in blocks of 192 inputs |
|---|--:|--:|
| 48, 1,152, 192 | 22% | 0.67, 0.74 |
| The same | 40% | 1.13, 1.20 |
| 198, 704, 128 | 27% | 0.86, 0.86 |
| 78, 1,280, 256 | 18% | 0.64, 0.59 |

It needs outputs in multiples of 64, so it would save about 1% of Lite0 and 2% of Lite2, and lose where one pipe does the shuffles. Our first figures were 0.3, until we saw that the compiler had filled the dense loop with moves. With plain AVX2 a product costs more, and it might save 6% of Lite2 there. We did not try that.

**Five rows in seven products, in place of ten.** By counting, the shuffles take back most of the gain, and more than all of it on Intel. It was not built.
