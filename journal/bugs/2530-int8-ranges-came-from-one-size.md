# Int8 ranges came from one size of tile

Found by the check of changed tests in [196](../196-the-tests-changed-before-the-release.md). A network with a stem was quantised on one size of tile, and its ranges clipped the others. That entry had widened only the ranges. We now show the other sizes to the equalising and the rounding too.

| The test's stem, quantised on | Error at 80 | 64 | 50 | 40 |
|---|--:|--:|--:|--:|
| 80 | 0.8% | 9.7% | 10.4% | 14.9% |
| 80 and 50 | 1.5% | 1.8% | 0.8% | 2.0% |
| All four | 0.9% | 0.9% | 0.7% | 1.6% |

| ResNet-18 as it is, quantised on | Its logits' error at 224 | 168 | 112 |
|---|--:|--:|--:|
| 224 | 0.212 | 0.248 | 0.398 |
| All three | 0.217 | 0.252 | 0.393 |

The second table is over 400 photos, against the same tiles in floats. A model's own layers gain nothing, so they are left as they were.

**Fix.** A network that has learned, which is the only kind with a stem, is quantised again once its sizes are chosen, on tiles of each. That costs one more quantisation, or 29 s for ResNet-18 on three cores. We did not train a real model's stem to measure its gain.

Tests: `test_a_network_that_has_learned_is_quantised_on_every_size_that_it_offers`, and `test_a_stem_in_int8_reads_the_pixels_own_bytes`, which keeps its limit.
