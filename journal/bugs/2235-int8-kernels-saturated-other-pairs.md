# 2235. The int8 kernels saturated other pairs

**Found by** an independent test of random int8 networks at `952d516f`. On AVX2 without VNNI, three passed the check at load, and then 55 of 180 exact answers differed from ONNX Runtime's, by up to 0.07.

**Cause.** AVX2 saturates the sum of each pair of products. Our kernels pad each tap to four channels, so with one or three they pair other terms than the runtime does, by our reading. Two probes need not make any pair saturate.

**Fix.** On AVX2, a network is left to the runtime if a layer has an odd number of input channels and a weight beyond 64. Smaller weights cannot saturate in any pairing. More probes would only have made the fault rarer.

**Test.** `test_sums_that_saturate_on_avx2_for_no_probe_give_the_runtimes_bits`. The first reproduction now gives 0 of 180.

**Cost.** Such networks run at the runtime's speed on those processors, which was not measured. Colour models that `train --serve int8` pads to four channels are not affected.
