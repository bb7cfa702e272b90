# Real photos, measured

*Its figures were replaced by those of [110](110-real-photos-measured-again.md). The method and the commands still hold.*

Every figure is from `tailcut eval` on 2,000 test photos on which nothing was chosen, with k=4. `benchmarks/real_models.py`
makes the models and the split, and `journal/data/106-real-photos.jsonl` has every size of every run but the ResNet's.

```sh
tailcut train --model runs/real/models/lite0.onnx --data runs/real/data --mean 127 --std 128 --out bundle --seed 1 --minutes 6.5
tailcut eval bundle --data runs/real/data --json
```

Each run had **4 cores of a crowded machine** (AMD EPYC with VNNI), where Lite0 took 6 to 10 ms in place of 5. So each had
a small part of the fine-tuning that 32 cores would give, and times are good to about 0.05. A run is ended by the
clock, 4.5 minutes by default in int8, and these overran theirs by up to 47 seconds. We did not time one on 32 cores.

## EfficientNet-Lite0, which scores 73.6%
| | Seed | Tile | Agreement | Top-1 lost | Calibration error | Time |
|---|--:|--:|--:|--:|--:|--:|
| *Full groups, target* | | | *85, aim 90* | *2.5* | *0.03* | *1.2* |
| built in 7 minutes | 1 | 176 | 85.6 | 1.7 | 0.021 | 1.13 |
| | 2 | 176 | 85.6 | 1.7 | 0.019 | 1.13 |
| | 3 | 176 | 85.8 | 1.6 | 0.017 | 1.14 |
| *Alone, target* | | | *94* | *0.5* | | *0.55* |
| | 1 | 224 | 96.2 | -0.4 | 0.006 | 0.54 |
| | 2 | 224 | 96.0 | -0.7 | 0.012 | 0.51 |
| | 3 | 224 | 95.8 | -0.1 | 0.013 | 0.54 |
| *Alone in a hurry, target* | | | *85* | *2.5* | | *0.38* |
| | 1 | 192 | 87.1 | 1.9 | 0.011 | **0.43** |
| | 2 | 192 | 87.2 | 1.0 | 0.020 | **0.39** |
| | 3 | 192 | 87.5 | 1.8 | 0.018 | **0.41** |
| the next size down | 2 | 168 | **83.6** | **2.8** | 0.019 | 0.34 |
| *`--no-quantise`, target* | | | *68, aim 75* | *14* | | *1.2* |
| built in 8.5 minutes | 1 | 112 | **67.5** | **14.2** | **0.032** | 1.16 |
| | 2 | 112 | 70.1 | 12.0 | 0.030 | 1.13 |
| | 3 | 120 | 72.2 | 11.7 | 0.026 | **1.27** |

Bold figures miss.

- **In a hurry,** no size offered was both good enough and quick enough.
- **`--no-quantise` ran with `--parity-cost 1.28`.** At the default, the crowded machine timed 112 just over the limit, and three
  runs that we stopped had chosen 96 or 104 (49 to 54% before fine-tuning, against 60%). The looser limit let seed 3 take 120, which is
  too slow. On a quiet machine, with other images, the default chose 112 and `eval` timed it at 1.15.
- Seed 1 there also walked its window off the middle, on noise. The search now does that only for a clear gain, and seeds 2 and 3 ran with that rule.
- **Neither aim is met.** 192 pixels would give 87%, and costs too many bytes. Fine-tuning gave 1 point in int8 and 4 to 6 in floats.
- Sizes of 136 pixels or less have calibration errors of up to 0.042.

## Other photos and other models
One seed each. Only the first two were fine-tuned.

| | The model's top-1 | A full group's tile | Agreement | Top-1 lost | Time | Alone | Its time |
|---|--:|---|--:|--:|--:|--:|--:|
| Lite0, each photo cut down to a corner | 68.3 | all of it, at 176 | 82.2 | 2.5 | 1.24 | 95.1 | 0.54 |
| Lite0, given to us in int8 | 74.0 | zoom 0.7, at 120 | 70.5 | 13.1 | 1.01 | 98.1 | 0.90 |
| EfficientNet-Lite2 (260x260) | 78.9 | a crop of 212 | 88.2 | 2.3 | 1.24 | 96.7 | 0.51 |
| A thin ResNet-50 | 21.1 | a crop of 184 | 57.1 | 0.7 | 0.96 | 84.1 | 0.38 |
| ViT-S/14 | 11.2 | all of it, at 182 | 48.5 | 0.3 | 1.00 | 72.9 | 0.53 |

Off-centre, the search gave up crops for the whole photo by itself. Two rows take 1.24, over the limit: a tile that
just fails gets more chances, and on a crowded machine one of them can be lucky.

**The last two rows are below the floor of 60%, so a fleet would serve those bundles exact only.** We found no other pretrained
classifier in a package. These are backbones that were tuned for other tasks, each with a linear layer that we fitted on three
photos a class. They are poor classifiers, whose top classes are nearly tied: even the whole photo in int8 changes 16% and 27% of their labels, at no cost in
accuracy. They show that the command works on those graphs, and say little about a good ResNet or ViT.

With random weights, we also put nine of torchvision's families through both of PyTorch's exporters. All were quantised. All
were resized but Swin from the newer exporter, and all ran in our PyTorch interpreter but Swin from the older. On MobileNetV3, ShuffleNet,
DenseNet, ConvNeXt and Swin, and about so on EfficientNet-B0, int8 was **no faster** than floats here. Expect the `--no-quantise` row of those.

**The CPU matters.** On a second, older EPYC, where Lite0 takes 12 ms, four 176s in int8 took 1.62 and the search chose 144.
A CPU without VNNI also overflows on 8-bit weights, so `train` tests for that and then uses 7. We checked that test on an
emulated Haswell, and have not measured accuracy there.

## Small images
The limit on time fell from 1.45 to 1.2, so the network is smaller.

| | Agreement before | now | Time now | The model's own weights, untuned |
|---|--:|--:|--:|--:|
| Fashion-MNIST, three seeds, on the second machine | 95.0-95.2 | 94.7, 94.6, 94.9 | 0.82-0.89 | 15.4 |
| CIFAR-10, short runs | 88.5 | 88.2 | 1.02 | 74.5 |

For CIFAR-10 we ran both trainers for 2,000 steps on one model that was itself trained for 1,500, with one seed. We did not repeat entry 32's full runs.
