# 1701. Quantising alone

**Problem.** The remedy that `up` gave for ResNet-50, `train --serve int8 --steps 0`, took 305 s on five busy cores with 250 photos. The goal was a minute. Of that, 164 s was a search for parity.

These are single runs with 1,000 photos, on five cores of a busy machine.

| Step | Seconds | CPU seconds |
|---|--:|--:|
| `--weights none`, a first look at 24 photos for a wrong normalisation, and rounding without an inverse | 102 | 734 |
| Calibration on four threads that do not spin, in place of one for each of the machine's cores | 94 | 331 |
| No check of the normalisation for a model that we exported | 62 | 182 |

The rounding gives the same weights as before on random layers. We did not time it by itself.
We expected the first look to end most of that check, but it still took 31 s. ResNet-50 is nearly as sure under other common scales, so 24 photos cannot rule them out.

The quantised model kept 96.9% of 352 answers in 0.28 of the time. DINOv2-small took 114 s on three crowded cores, for 0.45 of the time and a cosine of 0.976, which `train` warns of.
