# A better quantiser

*This replaces [entry 105](105-the-models-own-weights.md)'s cap on a parity query's bytes, and its padding.*

**Problem.** A lone member is the whole photo in int8, and agreed with Lite0 on 96% of photos and with MobileNetV2 on 90%. All of that loss was the quantiser's.

ONNX Runtime's quantiser still places the operators and sets the ranges. It has no bias correction, no better rounding and no range for each channel, so we
added a pass before it and one after, in NumPy, which keeps PyTorch optional. They take about 15 s on ten cores.

## What helped
The figure is the variance of the logits' error, which shows on 500 to 1,000 training photos what agreement needs 5,000 to show. One run each, on 128 photos.

| | Lite0 | MobileNetV2 |
|---|--:|--:|
| The runtime's quantiser | 0.0187 | 0.328 |
| Weights rounded as in GPTQ, and biases corrected | 0.0046 | 0.298 |
| and each channel's range to the power 0.5 | 0.0105 | 0.119 |
| or 0.75, and 1 before a depthwise layer | 0.0167 | 0.091 |
| or chosen for each tensor on half of the photos, and judged on the rest | 0.0043 | 0.099 |
| **and the first three layers in floats** | **0.0031** | not measured alone |

A range for each channel is what MobileNetV2 needs, and it *harms* Lite0, whose late channels fire rarely and were clipped. No fixed power suits both, so each tensor chooses.
SqueezeNet went from 0.036 to 0.013 and open_nsfw from 0.037 to 0.010.

Without the floats, Lite0 alone agreed on 97.6, 97.8 and 98.2% of the test photos. First layers of up to 32 channels are no quicker in int8
(four 192s took 1.17 with them in floats, and 1.19 without), so they now stay as they are.

These gained nothing: 384 photos in place of 128, a shift for each channel (0.090 against 0.091), and refitting weights by least squares to the rounded inputs (0.121 against 0.119).
Each layer is corrected from the float network's inputs, so all are done at once. Doing them in order, each on the last one's output, had given 0.10 for MobileNetV2 and 0.0030 for Lite0.
What is left in MobileNetV2 is mostly in its last three blocks, whose values have peaks of twenty times their spread. `train` warns of it.

## Pixels
A full group could have 2.75 queries' worth of pixels, which ruled out four 192s. Time alone now decides. For Lite0 that is 2.9 queries' worth, and for Lite2 3.1.

A strided layer on an odd map used to be padded evenly, which moved its strides. It is now padded at the end. The best 184 crop went from 85.1% to 87.0%, on 1,500 training photos.
A crop of 176x208 beat 192x192 by a point, which is within the noise, and we did not add such shapes to the search.

The loop over members saves a tenth of a full group's time, so it stays. The check on [rows that affect each other](080-rows-that-affect-each-other.md) now knows that a `Scan`
with no state, whose body reads nothing from outside, keeps rows apart. The `If` that chose between tuned and untuned weights is gone.

## Measured
By `tailcut eval` on the 2,000 test photos, on three cores each of a busy AMD EPYC with VNNI. `journal/data/106-real-photos.jsonl` has every size.

| | Seeds | Alone | Its time | Four | Their tile | Their time |
|---|---|---|---|---|---|---|
| Lite0, all in int8 | 41-43 | 97.6, 98.2, 97.8 | 0.50, 0.48, disturbed | 88.3, 88.1, 86.4 | 192, 192, 184 | 1.25, 1.16, 1.15 |
| with its first layers in floats | 51-53 | 98.7, 98.2, 98.5 | 0.51-0.52 | 87.2, 86.8, 86.7 | 184 | 1.17-1.18 |
| **and `std` taken into their weights** | 61-63 | 98.2, 98.6, 98.7 | 0.51-0.53 | 86.1, 88.3, 88.4 | 184, 192, 192 | 1.20, 1.23, 1.18 |
| MobileNetV2, all in int8 | 41-43 | 93.9, 94.5, 94.9 | 0.49-0.54 | 84.9, 86.5, 87.1 | 184, 192, 192 | 1.11, 1.27, 1.16 |
| **with its first layers in floats** | 51-53 | 95.0, 94.6, 94.8 | 0.54-0.55 | 85.7, 82.7, 84.9 | 184, 176, 184 | 1.19, 1.10, 1.20 |

Four 192s take 1.16 to 1.25 as the machine's load changes, so whether they are chosen is a toss of a coin, and it is worth two points. Taking in `std` saves about a
hundredth. Ending the loop one layer later, at a narrower map, was slower (1.175 against 1.160). ViT-Tiny gained nothing from any of this (0.76 against 0.78), and we have not found why.

Where nothing is learned, up to 3,500 photos now calibrate the confidence, in place of 1,000. In the bold rows its error was within 0.03 for every size that agrees on over 75% of photos.
Of the smaller tiles, seven were over, at up to 0.044. [Perfect confidence would measure about 0.025 there](109-choosing-a-tile-on-a-busy-machine.md).
