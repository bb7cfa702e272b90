# 3894. Merging tokens for parity

## The problem
A group of four may take 1.2 of a query's time. With ViT-B on our kernels, that leaves about 55 of 197 tokens for each member, and only if the parity model is on the kernels too. The goals were 85% agreement in a group, and 92% alone at half the time.

## What was tried
In bf16 in PyTorch, with nothing learned, on 240 photos (180 for the starred rows). That is ±5 points, so we chose by the divergence from the model's probabilities. Cost is multiply-adds over the model's.

| Tile, and tokens after each layer | Cost | Agreement | Divergence |
|---|--:|--:|--:|
| 112 pixels, all kept | 0.24 | 52% | 2.28 |
| 128, all kept | 0.31 | 73% | 1.04 |
| 160, all kept | 0.49 | 88% | 0.28 |
| 160, from 101 steadily to 12: dropping the least attended | 0.27 | 70% | 1.18 |
| ToMe's pairs | 0.27 | 75% | 0.70 |
| The least attended join the nearest | 0.27 | 76% | 0.73 |
| The same, with no weight in attention for merged tokens | 0.27 | 67% | 1.08 |
| **Keep those that are attended and unlike any that is more so** | 0.27 | 80% | 0.59 |
| 224, halved in the first layer | 0.27 | 45% | 3.16 |
| 160, merging from the second layer on | 0.31 | 80% | 0.54 |
| **160, from the fourth on** | 0.31 | 84% | 0.35 |
| 176, from the second on | 0.31 | 83% | 0.41 |
| The same, with likeness by the stream in place of keys | 0.31 | 84% | 0.46 |
| 144, from the fourth on* | 0.26 | 79% | 0.63 |
| The same, with positions cropped and not stretched* | 0.26 | 79% | 0.72 |
| The same, stretched from corner to corner* | 0.26 | 80% | 0.59 |
| 160, steeply* | 0.26 | 73 to 76% | 0.77 to 0.90 |
| 224, steadily to 18 | 0.49 | 92% | 0.12 |
| 192, from the third on | 0.49 | 94% | 0.11 |

We had expected whole photos and early merging to win. Shrinking the photo is far better, and the first three layers need all of their tokens.

## The design
The parity model has the served model's own quantised weights, and one more panel in each layer for likeness. Each layer keeps a fixed share of its tokens, so one graph serves every tile, and `train`'s search of tiles and windows needs no change. It is standard ONNX in the same arithmetic, with three more kinds of block.
One step is not exact by construction: merged tokens are summed in doubles, whose order could very rarely move a float's last bit. Parity outputs are not held to bits.

**Members take turns within each piece of work.** At first they ran one after another, and each paid 9 ms for the weights. A group could then afford only 112 pixels, and agreed 44% of the time. With that and the prefetches of [3891](3891-a-transformers-kernels-on-zen-5.md), four tiles of 144 pixels take 1.16 of a query, and four of 160 take 1.42.

## Measured
`train` chose these sizes from 1,000 photos. `eval` scored them on 2,000 others, which the model's recipe squeezes whole into a square.

| Members | Tile | Time | Agreement | Goal |
|--:|--:|--:|--:|--:|
| 4 | 144 | 1.13 | 71.0% | 85%, **missed** |
| 3 | 160 | 1.03 | 78.9% | |
| 2 | 208 | 1.16 | 92.8% | |
| 1 | 224 | 0.67 | 95.1% | |
| 1 | 192 | 0.51 | 88.8% | 92%, **missed** |
| 1 | 160 | 0.36 | 79.3% | |

That is five to eight points below the trials. Their photos were one sample of each class, cropped to the centre, and are probably easier. On such photos `train` itself found 74% and 94%.

## What is left
- Even tiles of 160 pixels would leave a group of four near 79%, so 85% needs learning. Distilling was not tried. Groups of two are the useful size today.
- The shares were chosen on ViT-B alone.
- A head that reads every token gets the old parity model, on the runtime. So does a transformer that is served in floats, though these kernels would suit it well.
