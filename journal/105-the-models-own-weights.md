# A parity model made of the model's own weights

*Entries [171](171-a-better-quantiser.md) and [172](172-learning-where-it-pays.md) replace its quantiser, its cap on bytes and its fine-tuning.*

**Problem.** On EfficientNet-Lite0 (224x224, 1,000 classes) with 4,000 photos, the network that we
trained from scratch agreed with the model on 3% of them. It memorised the photos. What it lacked
was in the user's file all along: weights that have seen a million.

So the parity model is now the model itself, in int8, on fewer pixels. Entry 106 has the final figures.
The trials here use 1,000 to 1,500 of the *training* photos, one run each, on a busy AMD EPYC with VNNI.
Agreement is that of one tile's estimate, and gaps under a point are noise.

## Which pixels
| Tile, int8, not fine-tuned | Agreement | | Tile | Agreement |
|---|--:|---|---|--:|
| The whole photo, 224 | 95.6 | | 176, whole photo shrunk | 82.3 |
| 208 crop at 16 | 91.5 | | 176, the middle 200 shrunk | 84.3 |
| 208 crop at 0 | 88.3 | | 176, sharp middle and squeezed edges | 79.8 |
| 200 crop at 24 | 89.3 | | 176x192 crop | 85.3 |
| 193 crop at 31 | 83.4 | | 160x192 crop | 83.0 |
| 192 crop at 32 | 87.5 | | 177 crop at 16 | 81.3 |
| 184 crop at 8 | 84.7 | | **176 crop at 16** | **84.8** |

One more pixel can cost four points, because the network's strides then fall differently. No rule
that we tried predicts that, so `train` searches: sides and corners in steps of a power of two (or of a
transformer's patch), crops and five zooms, and then a walk to either side for as long as it helps.
It compares divergence from the model's scores, which needs far fewer photos than agreement does.

We expected the squeezed edges to win, since they keep the whole photo and the middle's scale. They came last.

**Where tiles are cut.** In the graph, the whole photo would travel twice, and the server's time is
what we are short of. So a frontend cuts them, off its query thread. A full group may have 2.75 photos'
worth of pixels, which keeps a 224x224 query under 260 kB. That rules out 192 at k=4, and with it 2.7 points.

**One graph for all sizes.** A graph for each would store the weights ten times. Ours leaves its sides
open, and `derived/resizing.py` rewrites what an exporter fixed. The tile's height picks a temperature,
and picks the fine-tuned weights for the sizes that they help.

## What int8 needed
- **Logits must stay floats.** Their range is set on whole photos, and on a small map the network is up to
  twice as sure. They clipped, and tied at the top: 45% at 112 pixels, where floats gave 66%.
- **A blank fourth channel** lets ONNX Runtime use its fast kernel for the first layer: 1.25 became 1.14
  for four 176s, in one measurement. That layer also takes in the normalisation, which was 3.5% of the time.
- Signed activations were as exact and 1.6 times slower.
- Our first way to take in the normalisation broke the quantiser for every colour model. The run fell back to
  floats and noted why, but only at its end, a quarter of an hour later. Notes are now printed at once.

## The code stops losing
Pairs cost a point, and seven on weak estimates, because a sibling's error lands on some class of the lost
member. But that error lies in the few classes that the sibling finds likely, and we know which those are.
With `s` the sibling's exact probability at a place, for random groups of four:

| What is left at a place | 176 crop | A weak estimate |
|---|--:|--:|
| as it is | 84.0 | 37.9 |
| less 10 `s` | 84.7 | 41.8 |
| less the root of `s` | 84.6 | 41.8 |
| **over 1 + 300 `s`** | 84.7 | 43.4 |
| (no code: `slots`) | 84.8 | 45.1 |

Each size picks its own factor on the held-out photos, and may pick 0. It never favours a sibling's label,
so it is not the guess that entry 30 turned down.

## Fine-tuning
12,000 altered photos each, in floats, on one core:

| | Before | After |
|---|--:|--:|
| 176 crop, first 15 layers fixed, learned pooling weights | 85.7 | 86.4 |
| **the same, with a squared error on all logits** | 85.7 | **86.9** |
| The middle 200 shrunk to 176 | 84.4 | 86.0 |
| All at 160, stretched back to 7x7 for the last stage, matching its features | 75.8 | 81.4 |
| **112, zoom 0.7** | 66.0 | **68.7** |
| with learned pooling weights and a temperature of 2 | 66.0 | 68.6 |
| with depthwise weights trained too | 66.0 | 68.2 |
| All at 112, matching the last features | 56.6 | 62.6 |

We kept the bold rows, without the pooling weights, which only some graphs could have. PyTorch's gradient of a depthwise
layer was most of a step, so we wrote it as a convolution: 12 photos a second on a core became 31. Each core
works alone on its own batch. With one tensor for each layer, the thread that applied their gradients was the limit (109 a
second on 8 cores); with one vector for all, and batches of 16, it was 208.

## Confidence
With 1,000 held-out photos, isotonic regression had three points, and the straight lines between them missed
the bend. Calibration error, cross-validated, as the mean of ten splits:

| | 176 crop | A weak estimate |
|---|--:|--:|
| Isotonic | 0.042 | 0.051 |
| Logistic in the gap and its root | 0.017 | 0.026 |
| **and in its square** | 0.018 | 0.021 |

## The stopwatch decides a lot
One step down in size can cost ten points (112 to 104 in floats), and 112 fits 1.2 with 4% to spare. On a busy
machine small tiles slow more than the model does, and the search chose 168, 104 or even 96. Comparing each one's
fastest tenth was biased, as the model had ten times the runs to be lucky in. Now each run is compared with the
model's just before it, a tile that just fails gets four more chances, and `--parity-cost` moves the limit.
A machine whose every core is busy still gets a smaller tile than a quiet one.

## A wrong normalisation
More contrast makes any network bolder, so its top probability would cry wolf. We take the probability of the label that it
gives once the photo is moved a little, and ask that labels change and stay varied. It warned in all three wrong
settings that we tried (for Lite0 with ImageNet's, 64% against 52%), and in none of the three right ones.
