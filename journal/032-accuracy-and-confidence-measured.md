# What the codes achieve, and what confidence means

Every figure is from `tailcut eval` on a whole test set of 10,000 images. The code, networks and
rates were chosen beforehand on images held out of the training sets (entries 30 and 31).

```sh
python demo/classifier.py cifar --data cifar10 --steps 6000 --out cifar.onnx   # 13.4 M multiply-adds
tailcut train --model cifar.onnx --data cifar10 --out bundle --seed 1 --threads 2 --minutes 90
tailcut eval bundle --data cifar10 --json
```

CIFAR-10 was JPEG re-encodings in `train/` and `test/`, and its model scores 85.08%. Fashion-MNIST's
is the demo's version 1, at 92.15%. Work and time are the parity model's over the model's.

| | Seed | Top-1 lost | Agreement | Partial | One class | Calibration error | Work | Time |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| *CIFAR `parity`, target* | | *4* | *85* | | *82* | *0.03* | *1.25* | *1.5* |
| | 1 | 1.67 | 89.46 | 89.87 | 89.81 | 0.005 | 1.16 | 1.22 |
| | 2 | 1.68 | 89.32 | 89.50 | 89.41 | 0.008 | 1.16 | 1.21 |
| | 3 | 1.71 | 89.33 | 89.49 | 89.48 | 0.008 | 1.16 | 1.26 |
| default limits, 8 cores | 4 | 1.94 | 89.27 | 89.56 | 89.61 | 0.009 | 1.16 | 1.22 |
| *CIFAR `slots`, target* | | *2* | *89* | | *88* | | | |
| | 1 | 1.28 | 89.99 | 89.99 | 89.99 | 0.007 | 1.16 | 1.23 |
| | 2 | 1.56 | 89.64 | 89.64 | 89.64 | 0.009 | 1.16 | 1.19 |
| | 3 | 1.35 | 89.75 | 89.75 | 89.75 | 0.005 | 1.16 | 1.16 |
| *Fashion `parity`, target* | | *1.5* | *94* | | *92* | | | |
| | 1 | 1.14 | 95.15 | 95.20 | 95.21 | 0.007 | 1.12 | 1.44 |
| | 2 | 1.20 | 95.24 | 95.08 | 95.18 | 0.009 | 1.12 | 1.43 |
| | 3 | 1.16 | 95.02 | 94.95 | 95.07 | 0.005 | 1.12 | 1.43 |
| Fashion `slots` | 1 | 1.04 | 95.29 | 95.25 | 95.29 | 0.005 | 1.12 | 1.38 |
| | 2 | 1.18 | 95.20 | 95.08 | 95.20 | 0.008 | 1.12 | 1.38 |
| | 3 | 1.11 | 95.12 | 95.03 | 95.12 | 0.006 | 1.12 | 1.38 |
| CIFAR `tile` | 1 | 14.70 | 73.14 | 76.12 | 64.31 | 0.015 | 1.24 | 1.16 |
| Fashion `tile` | 1 | 6.43 | 88.37 | 88.25 | 83.58 | 0.007 | 1.16 | 1.17 |
| Fashion `sum` | 1 | 13.95 | 79.75 | 83.17 | 60.05 | 0.012 | 1.16 | 1.18 |
| CIFAR `parity`, k=9 | 1 | 7.38 | 81.60 | 81.67 | 81.76 | 0.017 | 1.03 | 1.15 |
| Fashion `parity`, k=2 | 1 | 0.58 | 96.15 | 96.21 | 96.22 | 0.006 | 0.89 | 1.39 |
| Fashion `parity`, k=3 | 1 | 0.97 | 95.37 | 95.42 | 95.36 | 0.009 | 1.21 | 1.46 |
| Fashion `parity`, k=9 | 1 | 2.94 | 92.59 | 92.57 | 92.54 | 0.008 | 0.66 | 1.27 |

Every target is met on every seed. The thinnest margin is the demo's time, which read up to 1.47.

- Each run took the default 12,000 steps. Seeds 1-3 ran on two threads of a crowded machine: 36 minutes
  (32 of CPU) for CIFAR, 13 (5.5 of CPU) for Fashion. The run with the default limits and threads took 8.6 minutes on 8 cores.
- `parity` and `slots` train alike, so each `slots` bundle was finished from the last checkpoint of the
  `parity` run with its seed. The rows therefore differ only in the code: being an erasure code costs
  0.3-0.5 points of agreement on CIFAR, and at most 0.14 on Fashion.

## Confidence
It used to be the top rebuilt probability. That mixes the model's doubt about the image with the code's
about the model, and for subtracted logits it has no scale at all. Now training measures agreement
against the gap between the two top classes, and the manifest holds that curve for each group size
(`sum` agrees on 83% or more of partial groups and 80% of full ones). We took isotonic regression
because it assumes no shape and serves all four codes. It met the target three times over at k=4, so
we tried nothing else.

We feared a bias, since the images that calibrate it are ones the user's model was trained on. It did
not show. A shift in the data does: a barely trained bundle, calibrated on all of CIFAR and measured on
cats alone, was off by 0.10.

## What the learned filter costs a frontend
One group of four, the best batch in each of three runs on a busy machine:

| | 1x28x28 | 3x224x224 uint8 | the same, float |
|---|--:|--:|--:|
| A pass over the tile for each weight | 6.6-6.7 us | 2.2-2.5 ms | 2.8 ms |
| 32 totals in registers, floats | 4.5-4.6 us | 1.0 ms | 1.5-1.6 ms |
| **32 totals in registers, integers** | 3.5-3.6 us | 0.9-1.2 ms | 1.5-2.2 ms |

`tile` takes 0.7 us and 0.1 ms (entry 03). Decoding takes 0.4 us for 10 classes and 15 us for 1,000.
For the demo that is 1 us a query. At 224x224 a millisecond on the frontend's one thread is a real
part of its margin, and moving the encoder off that thread is the next thing to try.
