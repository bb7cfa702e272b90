# Members that really share computation lose

*This entry's `benchmarks/superposition.py` is in commit `bdabc1f`.*

**Problem.** Our parity model looks at each member alone, on fewer pixels. MIMONets do the opposite: every
member keeps its pixels, they are bound to their slots and added together, and most of the network runs once.
That is closer to what a code should be. Is it better for the same work?

`benchmarks/superposition.py` runs both trials, with k=4 and one seed. Agreement is that of each member's estimate, before any decoding.

| Fashion-MNIST, from scratch, 2,000 steps | Multiply-adds for a group | Agreement |
|---|--:|--:|
| **Apart, at 14x14** | 0.80 M | **93.4** |
| Added after one layer, at 28x28 | 1.05 M | 87.8 |
| Added after two layers | 0.79 M | 91.2 |

| Lite0's weights, added after 5 blocks of 16 | Photos seen | Agreement |
|---|--:|--:|
| A rotation for each slot, and a head for each | 0 | 1.4 |
| | 3,200 | 8.4 |
| | 9,600 | 15.0 |
| Apart, at 112, for comparison | 0 | 66.0 |

Our first try on Lite0 fell to 0.2%, with steps that ignored each channel's own scale.

**Choice: members stay apart.** The later they were added the better it went, and never adding them was best.
On Lite0 the five blocks that each member runs alone are a third of the model's time, so four of them already
use up the limit. And pretrained weights know nothing of sums: they would have to learn again, from 3,000 photos.

This was a small effort, some ten core-minutes, and the Lite0 curve was still rising. It does not show that superposition
cannot work with a million photos and a GPU. It has one more cost that no training removes: a member could
change its neighbours' scores, which today [only the decoder allows](054-hostile-neighbours.md).
