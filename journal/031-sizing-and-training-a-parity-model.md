# One command for a model we have never seen

*Replaced by [105](105-the-models-own-weights.md) for all but tiny models.*

**Problem.** We get an ONNX file and a folder, with no labels and no source. The parity model must
cost at most 1.25 times the model's multiply-adds and 1.5 times its time.

We distil into a network of our own. The user's model only labels images, through ONNX Runtime, so
any model that it can run will do. Every batch is freshly read, shifted, mirrored and labelled by
worker threads, and depends only on the seed and the step. That one design gives streaming and resume.
Labelling is a third of the CPU on CIFAR-10 (105 of 315 s); we did not cache it, because it runs on
cores that so small a network cannot use.

## What was tried
Agreement in % of one tile's estimate with the model, on 6,000 images held out of the training set.
One seed, one core, 2,000 steps of 256 images (about 5 minutes for CIFAR, 1 for Fashion). Gaps under
half a point are noise. Channels are listed by layer, and `/` marks a stride of 2. Work and time are
those of four tiles over the model's, for the network alone.

| CIFAR-10 | Work | Time | Agreement |
|---|--:|--:|--:|
| The model's own layers | 1.00 | 1.04 | 85.7 |
| /32 32 /64 64 64 /128 128 128 | 1.07 | 1.14 | 85.2 |
| /48 48 /96 96 /160 | 1.18 | 1.18 | 86.5 |
| 16 /48 48 /80 80 /128 (the earlier probes') | 1.11 | 1.20 | 86.6 |
| 32 /64 /128 /160 | 0.99 | 1.10 | 86.6 |
| 32 /48 /96 96 /160 | 1.09 | 1.20 | 87.3 |
| **32 /48 48 /80 80** | 1.16 | 1.19 | **87.4** |

| Fashion-MNIST | Work | Time | Agreement |
|---|--:|--:|--:|
| /32 /32 32 | 1.10 | 1.23 | 93.6 |
| /16 16 /32 32 | 1.22 | 1.54 | 93.8 |
| The model's own layers | 1.06 | 1.10 | 94.1 |
| **/32 /48 /48** | 1.12 | 1.13 | **94.1** |
| 8 /16 /32 /64 | 0.77 | 1.21 | 94.2 |
| 16 /16 /32 /64 | 1.02 | 1.25 | 94.5 |

| Change | CIFAR (86.6 without) | Fashion (94.2 without) |
|---|--:|--:|
| Temperature 1.5 / 6, for 3 | 86.2 / 86.6 | 94.7 / 94.0 |
| Blending pairs of images (mixup) | 86.6 | 94.1 |
| No shifts or mirroring | 85.2 | 94.8 |
| Plain averaging for the learned filter | | 94.1 |
| bfloat16 (11% slower here) | 87.3 | |
| Muon's rate doubled | 86.5 | |

## Choices
- **Two families, scaled to fit.** A deep one when the budget allows 24 channels or more in the first
  layer, and otherwise a shallow one. The trainer counts the model's multiply-adds, exports candidates
  from large to small, times each against the model, and takes the first within both limits.
- **Time is measured, not inferred.** We took the Fashion winner to be safe at 1.25. With the mosaic
  cut up and the pairs added it took 1.55-1.58: a dozen trivial operators matter beside a model of
  some 25 us. The network we ship gives up 0.4 points to come in at 1.45.
- **Three images in ten are left unaltered,** since altering helped one data set and hurt the other.
- **The temperature is derived,** as that at which the model's top class averages 0.65, because a
  fixed 3 means nothing for a model whose logits have another scale. Accuracy is flat around it.
- **The filter is in whole numbers,** so Python and Rust give identical pixels on any machine.
- **The learning rate follows steps or the clock,** whichever runs out first, so a time budget gives a
  finished model and not a cut-off one.

Because sizing uses a stopwatch, two runs near a limit can choose different networks. A checkpoint
keeps its choice.
