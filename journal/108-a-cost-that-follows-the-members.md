# A parity query's cost follows its members

**Problem.** A parity query was a mosaic of k tiles, and the network ran on all of them, black or not.
A group of one paid for four, and the demo's full group took 1.45 times the model's time.

**Choice.** The input is now a stack, `[groups, members, C, h, w]`, with no flags. We first fixed `groups` at 1,
which saves two operators, but a backend that is told to batch refuses such a model. ParM's two codes keep
their mosaic, and so do old bundles.

The demo's model takes 16 us, so every operator counts. Time for four members over the model's, less Python's
4 us for a call:

| Channels | Multiply-adds | Cast, subtract, divide | One operator for all three |
|---|--:|--:|--:|
| 32 48 48 (as before) | 1.28 M | 1.35 | 1.26 |
| 32 32 48 | 0.88 M | 1.16 | 1.07 |
| **32 32 32** | 0.80 M | 1.09 | **1.02** |
| 16 32 64 | 0.63 M | 0.92 | 0.84 |

The trainer used to include those 4 us on both sides, which flattered it. It chose the bold row. By `tailcut eval` on
Fashion-MNIST's 10,000 test images, with the same `model.onnx` as before:

| | Agreement before | now | Calibration error | Time for 4, 3, 2, 1 members |
|---|--:|--:|--:|---|
| Version 1 | 95.15 | 94.84 | 0.009 | 1.09, 0.93, 0.77, 0.61 |
| Version 2 | 95.10 | 94.68 | 0.006 | 1.10, 0.94, 0.77, 0.61 |

A quarter of the multiply-adds still takes over half the time, since most of it is the calls. On Lite0 time does follow pixels.

## Which sizes to offer
For each count of members: the best within 1.2 times the model's time, and within 0.55 and 0.38. A lone member
also gets 0.46 and 0.3, as late parity is mostly for one. A size is dropped if it saves under a tenth of the time
of a better one, or if it is below the floor of 60% and not its count's best. That leaves about ten.
