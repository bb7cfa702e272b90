# Real photos, measured again

*Entries [171](171-a-better-quantiser.md) and [172](172-learning-where-it-pays.md) have newer figures.*

The method and the split are [entry 106](106-real-photos-measured.md)'s, and [entry 109](109-choosing-a-tile-on-a-busy-machine.md) says what changed.
Every figure is from `tailcut eval` on the 2,000 test photos, on a crowded AMD EPYC with VNNI. `journal/data/106-real-photos.jsonl` has every size
of every run. The code changed between runs, so each row says which it had, and no run that finished is left out. Bold figures miss.

## Lite0 in int8
Four cores and about 7 minutes each, and for the last six cores and 3 minutes. The limits are 85% (aim 90), 2.5 points and 1.2; alone 94%, 0.5 and 0.55; in a hurry 85%, 2.5 and 0.38.

| Code | Seed | Full: tile, agreement, lost, time | Alone | In a hurry |
|---|--:|---|---|---|
| `1b7186a`, the stopwatch | 11 | 176, 85.5, 1.9, **1.22** | 95.7, 0, 0.50 | 176, 85.8, 1.8, 0.378 |
| | 12 | 176, 86.0, 1.4, 1.08 | 95.7, 0, 0.52 | 176, 86.0, 1.4, 0.369 |
| `c21f0c4`, with the loop | 21 | 184, 86.9, 1.4, 1.15 | 96.1, 0, 0.54 | 168, **84.1**, 2.0, 0.373 |
| | 22 | 184, 86.7, 1.1, 1.198 | 96.0, 0, 0.53 | 168, **84.3**, 2.1, **0.385** |
| `6bbbea2`, every size, `--steps 0` | 31 | 184, 86.7, 1.3, 1.10 | 96.2, 0, 0.49 | 176, 85.9, 1.9, 0.369 |

Calibration error was 0.008 to 0.025 in these, but **0.032** for seed 31's full groups. Seeds 21 and 22 left out 176, which is why a lone member now gets every useful size.
**We have no fine-tuned run in int8 since that change.** A lone 176 takes 0.35 to 0.40 as the machine's load changes, so that limit has no margin.

## Lite0 with `--no-quantise`
The limits are 68% (aim 75), 14 points, 0.03 and 1.2. These had 22 to 28 core-minutes, of the 480 allowed.

| Code | Seed | Tile, from a window of | Agreement | Top-1 lost | Calibration error | Time |
|---|--:|---|--:|--:|--:|--:|
| `1b7186a` | 11 | 104 | **65.2** | **15.8** | **0.039** | 1.08 |
| `c21f0c4` | 21 | 104 | **66.2** | **14.6** | 0.027 | 1.10 |
| | 22 | 104 | **64.8** | **15.7** | **0.042** | 1.09 |
| `6bbbea2`, with the loop | 31 | 112, 180 | **66.5** | **15.1** | 0.024 | 1.14 |
| | 32 | 112, 156 | 70.0 | 12.4 | **0.031** | 1.06 |
| | 33 | 112, 156 | 70.2 | 12.7 | **0.032** | 1.14 |

The last three ran at once, and all chose 112 at the default limit. Seed 31 took a wider window. The held-out photos rate it as good as
the others (66.2% against 65.1 and 66.3), so nothing that `train` may look at would have told.

## Two other families, properly pretrained
Entry 106's ResNet and ViT were poor classifiers. These have their published ImageNet weights. Seed 11, `--steps 0`, at `1b7186a`:

| | The model's top-1 | Tile | Agreement | Top-1 lost | Calibration error | Time | Alone | Its time |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| ViT-Tiny/16 | 74.9 | 160 | 73.0 | 10.4 | 0.023 | 1.09 | 85.9 | 0.56 |
| SqueezeNet 1.1 | 52.0 | 176 | 68.8 | 3.8 | 0.016 | 1.01 | 93.4 | 0.45 |

Both were resized and quantised, and clear the floor of 60%. Int8 alone changes 14% of the ViT's labels, and we did not look into why.
(That ResNet was also given RGB where it expects BGR.)

## CIFAR-10
Entry 32's commands in full, with seed 1: the model scores 85.0%, and agreement is **89.6%** against release 0.1's 89.4. It takes 1.01
of the model's time, against 1.22 then. Fashion-MNIST was not run again: entry 106 has 94.6 to 94.9, against 95.1.

## Building on 32 cores
`benchmarks/build_time.py` at `c21f0c4`, once with and once without `--no-quantise`, on a virtual machine of its own. Its 4,004 photos are
views of the demo's seven. **Neither run finished.** We stopped each after 895 seconds, which included making the photos, at 99% of its fine-tuning.

- **In int8 this CPU allowed only 144 pixels.** The short run was only for tiles with over half of the pixels, so it set out to use 15 minutes.
  Now any run that gains by int8 ends after 4.5. On 2 to 4, runs end from 28 seconds before their `--minutes` to 3 after.
- **With that rule it took 272 s on 32 idle cores** (`cbccf32`, seed 41, one run). It was given the 2,000 real test photos, for its time only.
  It used 5.2 cores on average, and so fine-tuned for only 123 steps.
- **Fine-tuning does not use 32 cores.** Each run averaged 5.4, and saw 42,000 and 55,000 photos, where 4 cores of the other machine see
  30,000 in 4 minutes. We suspect Python's lock, and the first run also waited long for its host. We have not profiled it.
- In floats it chose 112 pixels, at 1.15.
