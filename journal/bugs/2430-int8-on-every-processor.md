# 2430. The same int8 scores on every processor

**Found by** the expected failure of [2203](2203-a-fault-changed-the-kind-of-processor.md): an int8 model's scores changed when it moved to another kind of processor. If every kind gave the same integers, no kind would need choosing.

**The attempt.** [This script](../2430-int8.py) ran quantised models on 24 photos with ONNX Runtime 1.32, on AVX-512 with VNNI and with those features hidden. Each cell has the photos that differed by over 1e-4, and the widest gap between two logits.

| Model | AVX2 | AVX2, with sums that cannot saturate | SSE |
|---|--:|--:|--:|
| ResNet-18, weights of 8 bits | 24, by 6 | 0 | 0 |
| EfficientNet-B0, the same | 24, by 6 | 0 | 18, by 1 |
| DINOv2-small with a random head, the same | 24, by 2 | 0 | 19, by 0.9 |
| All three with 7 bits | 0 | 0 | 0, 14 and 24 |
| EfficientNet-Lite2 by `train --serve int8` | 0 | 0 | 21, by 0.2 |
| DINOv2-small, quantised dynamically | 24, by 0.2 | 24, by 0.2 | 24, by 0.2 |

So there are two causes. Saturation is by far the larger, and the runtime has a setting that ends it. The other is a float's last bit, which the next rounding turns into a step. Switching off the runtime's blocked layouts did not end that, and made float models up to 2.7 times as slow. It would take our own kernel for every float operator, and we would then no longer match the model run directly.

**Fix.** Known answers record that the deploying machine did not saturate, and then no server does. Doing so always would part a fleet of AVX2 machines from what its users get on the same machines. The choice of a kind stays, and now tells AVX-512 from AVX2, which the last row shows to differ. Cells now follow the choice that was stored first. One that has under a third as many servers of that kind as of another keeps its own, since it would otherwise be overloaded.

**What failed.** At first servers went by the latest known answers' class. A second deploy from another machine would then have set restarted servers against running ones. It now keeps the first choice, and versions of release 0.4 keep their scores.

**Tests.** `test_a_move_to_a_processor_that_saturates_changes_no_score`, the next, and those in `processors.rs`. Cells were not tried on real processes.

**Cost.** On AVX2 without VNNI those three models take 1.1 to 1.8 times as long. Spot checks between classes allow them any difference up to their largest score, since a server of 0.4 or one with a backend still saturates.

**Left,** each with an expected failure: a version that was deployed from a machine that saturates, and the floats' last bits.
