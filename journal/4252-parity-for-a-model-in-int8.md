# 4252. Parity for a model in int8

**The problem.** Once the model is in int8, its parity model can save time only by seeing less. The goals were agreement of 85% in a group of four, where each member gets 0.3 of the model's time, and 92% alone in half of it. **All three models miss both.**

## A transformer learns quickly
[3894](3894-merging-tokens-for-parity.md)'s parity model learned nothing. Its norms and its tables of places are floats, so they can change with no new quantising and no change to the kernels. A copy of the graph in PyTorch, without its rounding, gives their gradients. It agreed with ViT-B as often as the real graph had (71.6% and 88.4%, against 71.0% and 88.8%).

Each row is one run of about two minutes on one core, with the model's scores worked out beforehand, and is judged on 500 other photos. The tile is 144 pixels, from 200.

| What learns | Agreement | Divergence |
|---|--:|--:|
| Nothing | 70.6% | 0.85 |
| Places and norms | 81.6% | 0.49 |
| and the patches' weights | 81.6% | 0.45 |
| Places and norms, with six times the weight on unlikely classes | 83.0% | 0.43 |
| The same at three times the rate | 80.0% | 0.49 |
| Places alone | 73.0% | 0.79 |
| Places and norms at half the rate, in turns with tiles of 192 | 81.0% | 0.49 |

The model takes longer for a photo than a step of learning does, so each photo's scores are kept, and used about three times.

**All sizes share the norms, and our first whole run of `train` showed the price.** It learned every size that it offered, down to tiles of 64, whose huge errors ruled the gradient. Now it learns no tile smaller than a full group's, and at a lower rate.

| Tile | A member's time | Nothing learned | The first run, 176 steps | Now, 84 steps |
|--:|--:|--:|--:|--:|
| 128 | 0.27 in a group of four | 61.3% | 76.6% | 78.8% |
| 192 | 0.52 alone | 88.8% | 85.0% | 90.5% |
| 224 | 0.67 alone | 96.5% | 88.8% | 93.8% |

The first run is of the real graph and its code, on 320 photos. The other columns are of the copy in PyTorch, on 400 or 500, after 70 s on four cores with the scores worked out beforehand. Each is good to three or four points, and no whole run of the last form was made. Its settings were chosen on those photos. Whole photos still lose a little, and a set of norms for each size would end that, with a new form for the kernels.

## Agreement against cost
Times are over the model's, on our kernels with AMX, on a busy machine. These runs of `train` had two cores, a short search, and five to seven minutes of learning, which is a small part of what its defaults give on 32.

| Lite2, 189 steps, 2,000 photos | | | ResNet-50, 63 steps, 500 photos | | |
|---|--:|--:|---|--:|--:|
| **Members and tile** | **Time** | **Agreement** | **Members and tile** | **Time** | **Agreement** |
| 4 of 124 | 1.08 | 65.9% | 4 of 96 | 1.14 | 74.6% |
| 3 of 148 | 1.15 | 73.9% | 3 of 120 | 1.16 | 78.1% |
| 2 of 180 | 1.03 | 78.0% | 2 of 160 | 1.10 | 87.6% |
| 1 of 132 | 0.38 | 73.0% | 1 of 96 | 0.35 | 75.6% |
| 1 of 172 | 0.51 | 79.5% | 1 of 120 | 0.45 | 78.4% |
| 1 of 260 | 1.02 | 92.4% | 1 of 224 | 0.96 | 95.4% |

For Lite2 that is no better than the 71% and 79% of nothing learned on another processor, where four tiles of 132 fitted. Learning on small tiles also cost the whole photo several points. A learned stem lost for both.

**The cause is the budget.** Models that were trained on all of ImageNet agree no better, on the same 2,000 photos:

| The model | Another, fully trained | Its share of the multiply-adds | Agreement |
|---|---|--:|--:|
| Lite2 | MobileNetV3-Large | 0.25 | 82.5% |
| Lite2 | EfficientNet-B0 | 0.45 | 83.8% |
| ResNet-50 | Lite2 | 0.21 | 83.3% |
| ResNet-50 | ConvNeXt-T | 1.09 | 87.2% |

A student of the same teacher should do somewhat better than those, but not in minutes from 4,000 photos. AMX makes it harder: ResNet-50's four tiles have 0.73 of its multiply-adds and take 1.14 of its time. Pruning channels was not tried.

## An inference of 60% of the deadline
Sixteen servers of one lane and four spares, in five racks, each frozen 1% of the time. An inference takes 36 ms of 60, and the parity model has the sizes that were measured for Lite2 above. This is the simulator, with [this workload](4252-one-lane.toml), and the mean of three seeds. The load is of the sixteen. Good answers are the exact ones, and the reconstructions that have the model's label.

| Policy | Missed, at 50% | Good | Work | Missed, at 79% | Good | Work |
|---|--:|--:|--:|--:|--:|--:|
| `auto` | 0.000% | 99.87% | 1.11 | 0.005% | 99.88% | 1.10 |
| `coded` | 0.003% | 99.96% | 1.37 | 0.169% | 99.77% | 1.24 |
| `resend` | 0.124% | 99.88% | 1.02 | 0.145% | 99.86% | 1.02 |
| `hedge` | 0.535% | 99.47% | 1.30 | 0.548% | 99.45% | 1.05 |
| `replicate` | 0.003% | 100.00% | 2.02 | 0.186% | 99.81% | 2.00 |

Runs lasted 300 s at the lower load and 100 s at the higher. `auto` alone misses under 0.1% at both. But it rebuilds 0.4% of the answers, and a third of those are wrong, so it gives no more right labels than `resend` does. Duplicates are best while they fit. Real processes were not run.
