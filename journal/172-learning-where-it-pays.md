# Serving int8, and learning only where it pays

*This replaces the fine-tuning of entries [105](105-the-models-own-weights.md) and [109](109-choosing-a-tile-on-a-busy-machine.md). [Entry 173](173-a-deeper-stem.md) replaces its stem.*

**Problem.** Fine-tuning a float model's parity model took 4.5 minutes and added 0.0 points, because int8 had already bought the pixels. But a user can
serve int8 in the first place, on half the servers. Then only fewer pixels can save time, and a group of four agreed on 70%.

So `--serve int8` offers that saving, `tailcut plan` says when it and hedging are enough, and nothing is learned where int8 is the parity model's alone.

## A cheaper stem
Lite0's first twelve layers take 39% of its time in int8. We put a few new layers in their place, and trained those to leave a later map as it was.
Agreement is on 1,000 held-out photos, in floats, one run each, and good to about 1.5 points.

| Stem | Learns to match | Core-seconds | Crop | Agreement |
|---|---|--:|--:|--:|
| Three layers in place of six, with Adam | its own output | 125 | 144 | 60.2 |
| with SOAP, whose loss was a tenth lower | its own output | 125 | 144 | 58.9 |
| | a map nine layers on | 125 | 144 | 66.8 |
| half as wide again | the same | 300 | 144 | 70.9 |
| Four layers in place of twelve | its own output | 125 | 160 | 62.4 |
| | a map twelve layers on | 125 | 160 | 66.6 |
| | the same | 1,200 | 160 | 74.0 |
| **Five layers in place of twelve** | **the same** | 1,200 | 160 | **76.3** |

The model's own first layers give about 76 at 144 and 81 at 160. What the stem must match matters more than its shape.

**We guessed wrong about its time.** We timed stems against a model from the runtime's own quantiser, and expected four 160s to fit. Our own served model
is quicker, and over a quarter of its time does not depend on the pixels. Four 144s fit, where the model's own layers allow 120 or 128.

## Then all of it, on a wider window
After 500 core-seconds of fine-tuning, with that stem, on tiles of 144:

| Window | Divergence from the model | Agreement |
|---|--:|--:|
| A crop, which is the best before learning | 0.557 | 70.7 |
| **180, shrunk** | **0.463** | 71.4 |
| 202, shrunk | 0.477 | 69.5 |

Learning mends what shrinking does, and cannot bring back what a crop left out. So it learns on a window at least a fifth wider than the tile, and the search runs again afterwards.
Three times the rate lost 2.6 points.

Threads kept only five or six cores busy, so each core now has a process. Our first version let them run ahead on weights two steps old, as the threads had. The
stem then learned nothing: its loss stayed at 0.88, where it reaches 0.29 in half a minute with all in step.

## Measured
Lite0 served in int8, by `tailcut eval` on the 2,000 test photos. These had ten cores of a shared machine, a third of what we had hoped to allow.

| Seed | Learning | Minutes | Top-1 served (73.6 in floats) | Four | Their time | Held out: without and with learning |
|---|---|--:|--:|--:|--:|---|
| 1 | mostly the stem, then on a crop | 12.5 | 73.9 | 73.3 | 1.17 | 66.2, 71.7 |
| 2 | mostly fine-tuning, on a wider window, beside a build and tests | 12.6 | 73.6 | 73.4 | 1.18 | 62.6, 71.1 |
| 3 | the same, with tiles of 152, beside other work | 13.2 | 73.7 | 74.4 | 1.25 | 61.9, 74.8 |

**We aimed at 77% and did not reach it.** Learning adds five to thirteen points, but from a lower start than before, as the served model is itself quicker. Fine-tuning saw
about 100,000 altered photos. We have not measured what 32 cores would add. The third run overran its 13 minutes by 11 s, so more time is now kept for the last search.
Its calibration error was over 0.03 for three sizes of ten, at up to 0.041.

On a fleet of four servers with no redundancy, the int8 model took 0.47, 0.47 and 0.52 of the float model's CPU for each query, in alternating runs on a shared machine.
On another machine, where `train` measured int8 at 0.65 of the model's time, a fleet of fifteen spent 0.63 to 0.70 as much for the same work.

One network serves every size, so whole photos through the stem agree on only 85%, in 0.74 of the model's time. The model's own layers would agree on 98%, but in all of its time, which a second copy does better.

We did not try a learned encoder, which would cost frontends CPU that they lack, nor the quantiser in the loop, as it loses one or two points here and the pixels lose twenty-five.
