# 3890. The form of a transformer in int8

[3500](3500-transformers-in-int8.md) built a standard ONNX graph with one right answer, and kernels for it. This entry has what changed in that form before it was merged. All times are from shared Zen 5 cores, in turns.

## The problems
- One photo in 2,000 had logits with a cosine of 0.74.
- Plain AVX2 did each product twice, and took 6 to 8 times as long as AVX-512.
- The runtime took longer for the graph than for floats.
- The head was in floats, whose last bits differ by processor.
- Only heads of 64 channels were known, and no norm before the first layer.

## The bad photo
We guessed at the tokens with huge norms, since rounding can decide whether a token becomes one. That does happen, with errors of up to 18 times a token's norm, but a photo that had it still scored 0.9997.

We did not have 3500's photos, so we took the worst of 600 others (0.991). Running each layer on the quantised input showed an error of 1% to 2% in eleven layers, and 32% in the last. With one rounding turned off at a time, only the hidden channels' mattered: 24% became 3.5%.

The likely cause was the evening. It multiplied up a channel that was nearly dead in the 32 photos of calibration. When that fired in another photo, it took the range of its whole group. Now no channel counts as smaller than half of the 75th percentile.

| ViT-B, 600 photos | Labels kept | Mean cosine | Worst |
|---|--:|--:|--:|
| 3500's form | 99.3% | 0.99961 | 0.991 |
| This form with no floor | 99.0% | 0.99949 | 0.993 |
| **With the floor** | 99.3% | 0.99962 | 0.998 |
| Sizes by root mean square, not by the largest | 99.5% | 0.99962 | 0.998 |
| Groups of 384 throughout | 99.5% | 0.99964 | 0.999 |

## Weights that cannot saturate
AVX2 adds two products in 16 bits. That is safe if the two *neighbouring weights* add up to 128 at most, which is much weaker than seven bits for each. So each column's scale is set by its largest pair, and the planner checks every pair. The weights can then be signed, which also lets the runtime use VNNI. They are rounded by the error feedback that convolutions already had.

| DINOv2-small, 200 photos | Mean cosine |
|---|--:|
| Seven bits, with feedback | 0.9975 |
| Pairs within 128, rounded to the nearest | 0.9984 |
| **Pairs within 128, with feedback** | 0.9986 |
| The same with groups of 192 after norms | 0.9988 |
| The same with hidden groups of 768 | 0.9984 |

Plain AVX2 now takes 3.1 to 4.2 times as long as AVX-512. The runtime takes 1.9 (ViT) and 2.2 (DINOv2) times as long as for static int8, where it took 3.2 and 3.1. Part of that is `QuantizeLinear` in place of `Round` and `Cast`; the two were not timed apart.

A norm's output is one group of up to 1,024 channels. We expected that to save 3% of the time, and it saved nothing that we could measure. It stays because a lone group needs no table of totals.

## The head
The norms, means and products of a head are written in the same arithmetic, for as long as all before them is exact. A rounding after an inexact operator would turn its last bit into a step. So SigLIP's attention pool stays in floats from its softmax on, and in the export from transformers from its first product on.
The last layer computes only the first tokens that the head needs: one for ViT, and two for a distilled DeiT.

## Other shapes
- **Heads.** A piece of work has the fewest heads that fill whole panels of 64 channels, such as eight of 72. Padding each head to 128 would have wasted 44%.
- Hidden channels are padded with zeros to whole groups, and pixels that no patch covers are cut off.
- A norm by itself is a kind of block, for CLIP's first one and for any model's last.
- A model whose rows cannot be followed, as with SigLIP's `Tile`, no longer keeps the kernels out.

CLIP's and DeiT's weights could not be downloaded. With random weights, these exports gave the graph's bits on the kernels: CLIP from transformers and timm, a distilled DeiT, SigLIP with heads of 72 and 32, and DINOv2 with registers at 518 pixels.

## When the form is not used
`train` writes it only if the kernels run it on that machine, and otherwise says why it chose static int8. `--serve static-int8` is for a fleet that is unlike the trainer. Carrying both forms in one bundle would give a version two exact answers.

## Accuracy
On 2,000 ImageNet validation photos, cropped to their centres. They had no part in any choice above, and were scored once.

| | Goal | Found |
|---|--:|--:|
| ViT-B/16, labels kept | 99% | 99.6% |
| Its top-1, from 81.60% | -0.5 | -0.15 |
| Its cosine, mean and worst | | 0.9996 and 0.996 |
| DINOv2-small's cosine, mean and worst | 0.998 | 0.9986 and 0.969 |

SigLIP-B/16 had 0.9994 and 0.998, on only 100 photos. Real weights were tried only at 224 pixels.
