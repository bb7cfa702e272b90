# A deeper stem, and more steps

*This replaces the stem and the figures of [entry 172](172-learning-where-it-pays.md).*

**Problem.** With Lite0 served in int8, a group of four agreed on 73.4% of photos, and we wanted 77%. Four tiles of 144 were all that fitted, and
the model's own layers give five points more at 160. All trials here are on the 4,000 training photos, on 14 cores of a busy Xeon with VNNI.

## A stem that lets 160 fit
The stem now replaces fifteen layers, in place of twelve, with ten of its own. It first moves each 4x4 square of pixels into 48 channels, since a convolution
in int8 is slow on three, and it reads their bytes as they are. It takes a fifth of the parity model's time. Every stage now learns with SOAP.
We did not keep the trials that led to that first form (8891400), so its changes are measured only together: four 160s took 1.14, and agreed on 75.7% of held-out photos after a disturbed nine minutes.

On 202 pixels shrunk to 160, the model's own layers have a divergence of 0.294 from the model. That stem had 0.439 before fine-tuning, so we varied it.
Each row is one run of 200 core-seconds, judged on 1,000 held-out photos. We take differences of 0.01 for noise.

| First layer | Second | Between blocks | Inside a block | Divergence | |
|--:|--:|--:|--:|--:|---|
| 64 | 64 | 64 | 192 | 0.467 | the first form |
| 80 | 80 | 80 | 240 | 0.422 | too slow, by estimate |
| 80 | 64, linear | 64 | 192 | 0.436 | the same |
| 64 | 80, linear | 80 | 192 | 0.432 | the same |
| 96 | depthwise | 64 | 192 | 0.495 | |
| 64 | 192, and one block fewer | 48 | 192 | 0.460 | |
| 64 | 160 | 48 | 160 | 0.441 | as quick as the first form |
| **64** | **128** | **48** | **128** | not run alone | 0.04 quicker |

Width pays most in the first two layers. **We guessed wrong about the time again.** With 160 channels (2334d5e) four 160s took 1.15 or more, against a limit
of 1.176, and the first whole run (seed 71) chose 152. We stopped it, and gave up some width so that 160 is no toss of a coin.

Learning on shrunken parts gave 0.461 against 0.470, and parts of 64 pixels did as well as 96 in more steps. We kept both. A second loss at the stem's own
output helped with a distant map to match (0.448 against 0.470), but a nearer map did as well without it. Matching the network's last map learned nothing in that time.

## Fine-tuning lacked steps, not ideas
After 400 core-seconds on two cores, from a divergence of 0.439:

| | Divergence | Agreement |
|---|--:|--:|
| As it was | 0.348 | 75.5 |
| Also matching two of the model's maps, resampled to the tile's | 0.352 | 75.4 |
| Four times the weight on unlikely classes | 0.345 | 75.6 |
| Gentler changes to the photos | 0.345 | 75.7 |
| The last two layers fixed, and the stem's rate tripled | 0.346 | 75.5 |
| Nearly three times the rate | 0.348 | 75.1 |
| A window of 180 | 0.348 | 76.7 |

We kept none of these. But those 376 small steps did about as well as 175 large ones on fourteen cores, which saw three times the photos. So a worker's batch is now 8 in place of 16, and
workers prepare the next one while the optimiser runs. That gives about three steps a second, from 1.1, though we did not compare the two in whole runs.

The search kept only three or four cores busy, because picking out rows in NumPy holds Python's lock. A tile is now shrunk by two matrix products, which
is three times as quick on fourteen threads, and differs in four pixels in a million. The first search fell from 94 s to 57-69.

## Differences in place of sums
If each value of the parity output were one member's probability *less* another's, a sibling's false peak would be negative, and harmless. It works, but there was little left to win:

| Crop, not learned | Sums | Differences | No code |
|---|--:|--:|--:|
| 120 | 64.4 | 65.1 | 65.2 |
| 144 | 75.8 | 75.9 | 76.0 |
| 192 | 86.9 | 87.0 | 87.1 |

That is on 2,000 training photos, each with its best discount. It would need a second decoder beside the first, for older bundles, so we did not build it.

## Measured
By `tailcut eval` on the 2,000 test photos. These are all the runs of the final code, and `journal/data/106-real-photos.jsonl` has every size.

| | Seeds | Cores, minutes | Four | Their tile | Their time | Alone, within 0.55 |
|---|---|---|---|---|---|---|
| Lite0 served in int8 | 72-74 | 14, 9.9-10.4 | 78.5, 77.1, 78.0 | 160 | 1.11-1.12 | 83.0, 82.2, 81.5 |
| Lite0 | 75-77 | 2, 4.1-4.2 | 83.0, 82.9, 82.7 | 168 | 1.17-1.19 | 98.6, 98.5, 98.3 |
| MobileNetV2 | 75-77 | 2, 3.7-4.0 | 79.0, 78.6, 81.1 | 160, 160, 168 | 0.99-1.14 | 93.8, 94.7, 95.1 |

On held-out photos, learning took the int8 model's four from 59.7-62.3% to 77.0-78.1%. Its own top-1 was 73.6-73.7, against 73.6 in floats. We have not run on 32 cores.

**Lite0's four is five points worse than in [entry 171](171-a-better-quantiser.md), and the cause is the processor.** Four 192s took about 1.2 on that AMD EPYC. On this Xeon they
take 1.40 (seed 78, with `--parity-cost 1.5`, agreeing on 88.1%), so only 168 fits. The code from before this entry chose 176 in one run, when the machine was busier. A profile showed no waste to cut: moving and converting
values is 5% of the time. A wide learned stem on tiles of 208 might win some back, but a lone member would need the model's own layers beside it. We have not tried that.

On a fleet of four servers with no redundancy, int8 took 0.58, 0.58 and 0.53 of the float model's CPU for each query, in alternating runs. That is between the two processors of entry 172.
A mirror of 200 photos found the two versions to agree on 195.

**Calibration error is still over 0.03 for 13 sizes of 96,** at up to 0.038. Every full group was within 0.029. Eight of those 13 are among the 15 sizes that agree on under 70%, where
[perfect confidence would be over about one time in seven](109-choosing-a-tile-on-a-busy-machine.md). So it is not all the test's noise. Averaging each size's curve with one fitted to all sizes
made it worse (0.064 against 0.046 for a crop of 120, fitted on 1,000 photos and judged on 1,000). Rounding confidence to a few levels would lower the figure and tell a client less, so we did not.

## Behind a real Triton
A test now puts five servers in front of one Triton with dynamic batching. It sees a batch of more parity queries than there are servers, and finds each row's output to be what it is alone.
It runs the ONNX file through Triton's Python backend, so Triton's own ONNX Runtime backend is still untried.
