# 3460. Mobile networks in int8

**The problem.** No mobile network in int8 reached our kernels. They had no depthwise layer in int8, and could not begin in floats, as the quantiser's models do. A server took 1.2 of bare ONNX Runtime's time for Lite2. The goals were 0.55 for Lite2 and 0.75 for ResNet-50. **Both were missed.**

**The design.**

- An expansion and its depthwise layer are one piece of work for each band of rows and 48 channels. Between them a word holds one channel of four pixels in a row, so one product of bytes does four taps.
- The projection is an ordinary dense layer, which reads planes of 16 channels. Fusing it too would tie the pieces together, and squeeze-and-excite needs the whole image first anyway.
- Dense tiles are 8 pixels by 3 vectors, or 6 by 4, where they were 9 by 2. They fetch the next panel one line at a time. These two changes were not timed apart.
- The float stem runs on the kernels of [1600](1600-kernels-of-our-own.md).
- Sums are exact, so only the rounding has to follow the runtime. We do not clip before converting to integers, and refuse a layer whose scales could overflow that.
- Plain AVX2 could saturate with weights beyond 64, so such a model stays on the runtime ([3042](3042-no-sum-saturates.md)).

**Rounding hides differences from the probes.** A float that is off in its last bit changes few bytes, so two probes could pass where some photo would not. So no float that is then rounded rests on the last output alone.

| Floats | What vouches for them |
|---|---|
| The stem | It is planned again by itself, and its floats are compared with the runtime's. |
| SiLU, hard-swish and gates | Each depends on one byte. The runtime computes all 256 values as the model loads, so we have no sigmoid of our own. |
| A squeeze's mean | The runtime averages noise of that shape, and must get our bits. It adds pixels in order. Groups of 4 or 128, our other guesses, did not match. |

**Measured** on a Zen 4 shared with other work, at a load of 40 to 120 on 32 cores. A release build's server with one lane took turns of ten photos with bare ONNX Runtime 1.32, on one core. The figure is the CPU of all the server's processes over the runtime's, as the median of each run. Inputs were tensors of floats. EfficientNet-B0 and MobileNetV3 had random weights.

| In int8 | Release 0.5 | Now | The kernels alone, without the head |
|---|--:|--:|--:|
| Lite2 | 1.20, 1.21, 1.21, 1.17 | 0.90, 0.90, 0.93, 0.88 | 0.63 |
| ResNet-50 | 1.14, 1.12, 1.13, 1.13 | 1.01, 1.04, 1.04, 1.07 | 0.90 |
| EfficientNet-B0 | 1.10, 1.02, 1.14 | 0.52, 0.54, 0.53 | |
| MobileNetV3-Large | 1.23, 1.19, 1.27 | 0.84, 0.83, 0.90 | |

Runs under `perf` gave 0.99 for Lite2 and 1.13 for ResNet-50. With all but AVX2 hidden, Lite2 took 21.8 ms against 0.5's 24.1 ms, in one run. No other library was timed.

Each of the four gave the runtime's bits on 500 photos, and Lite2 did on AVX2 too. So did 60 random graphs with sides from 1 to 301, any padding and odd channel counts. A third of those ran on AVX2, where the scores were compared within 1e-5, and the convolutions to the bit on the probes.

**The roofline.** Zen 4 does about 64 products of bytes a cycle, half of Zen 5, where the goals were set. At 3.5 GHz that is about 4 ms for Lite2 and 18 ms for ResNet-50, while the runtime's best here was 9.4 and 23 ms. So 0.75 is out of reach for ResNet-50 on this processor. A prototype in C++ with no checks, which took 0.53 on Zen 5, took about 0.6 here for Lite2.

**Wrong guesses.** We expected a server to add a tenth to the kernels' time, and it adds about 2.5 ms to Lite2's 6.7. In its profile the seals' CRC takes 11%, copying and clearing 4%, and the runtime's head 3%. Once the kernels run, the code seal reads every mapped page of our own program after each job. That was 6.5 MB, beside 1.9 MB of the runtime's.

**Left,** with the largest gain first.

- Seal fewer of our program's pages, without missing any that a job uses. The stem also copies its input to pad it, and the classifier stays on the runtime.
- Parity models stay on the runtime, as their sizes are dynamic. Their jobs take as long as before, which is now about 1.3 times the manifest's share of a Lite2 query. A frontend uses the stored share only until it has timed a size. Much quicker kernels would put every size above the 0.8 at which it is worth running. This is from reading the code, and no fleet was measured.
- No piece reads what another of its layer writes, but pieces are still a loop. Sharing a job needs a buffer for each thread, and checksums that do not rely on the order of use.
- The tables are read one byte at a time. The quantiser's other recipe, with `QLinearSigmoid` and `QLinearMul`, stays on the runtime.
- AVX-VNNI is compiled, and has never run, since Zen 4 lacks it. There are no kernels for Arm.
