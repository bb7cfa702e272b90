# int8 lost a last activation, and overflowed on AVX2

Both were found by an independent test of `train` at 5ad347da. The test is the first in `tests/test_train_fidelity.py`.

**A rating that was clamped to 5 was served as 9.18.** The quantiser leaves a ReLU's or Clip's work to the rounding after it, and we drop the last rounding. That activation is now put back. The report said a cosine of 1, which for one value is only its sign, so it now gives the largest error too.

**A quarter of ResNet-18's labels changed on servers without VNNI.** Weights got 8 bits if the training machine could add them. They now always get 7. That test saw no loss of agreement on 94 photos. Stored bundles keep their 8 bits, so train those again for a mixed fleet.

With 7 bits our rounding lost to the runtime's own on a small attention model. It had counted on a bias to make up for the error at the mean, and a `MatMul` has none, so those are now rounded with the mean in.

A further test found that a clamp amid the model still lost a floor above 0. Such a Clip is no longer quantised.

The cost is a bit of each weight, and a Clip that stays in floats. Their effect on time was not measured.
