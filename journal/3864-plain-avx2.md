# 3864. Plain AVX2

**The problem.** AVX2 adds each pair of products of bytes in 16 bits, so the kernels refused weights beyond 64. With smaller ones they took 0.77 to 0.83 of OpenVINO's time for Lite2 and about 1.0 for ResNet-50. The goal was 0.8.

**The rule.** What can saturate is known from the weights. So each panel sorts its rows as it is packed.

| Rows | Instructions for each | With |
|---|--:|---|
| Two whose sums fit 16 bits together | 2.5 | Most weights of 7 bits |
| One that fits by itself | 3 | Many of 8 bits |
| The others, in halves | about 6 | The rest |

A depthwise layer with large weights runs twice, on half of each. [Winograd's algorithm](3862-winograd-in-integers.md) does the rest for ResNet.

**Measured** outside a server, on a Zen 5 with all newer instructions hidden, in turns. No real processor with only AVX2 was timed.

| The kernels' time over | OpenVINO's | The runtime's, with exact sums |
|---|--:|--:|
| Lite2, 7 bits | 0.65, 0.71 | |
| ResNet-50, 7 bits | 0.70, 0.78 | |
| ResNet-50, 8 bits | 0.82, 0.92 | 0.72 |
| MobileNetV2, 8 bits, random weights | 0.93, 0.94 | 0.76 |

**So 8-bit weights miss the goal.** We did not check whether OpenVINO's sums saturate there. The runtime's do by default, and it is then about as quick as OpenVINO. With AVX-VNNI the kernels took 0.58 of OpenVINO's time for Lite2, and 0.94 for ResNet-50.

**Tried.** A word's bytes can be paired in two other ways, at the cost of one shuffle ([the patch](3864-other-pairs-of-bytes.patch)). By arithmetic that should have saved a fifth. It saved 1% to 4%, and was dropped.

A server that [computes as an older processor](../docs/trust.md#mixed-processors) now keeps its own instructions for a model in int8, since the sums are the same. That was tested for its bits, and not timed.
