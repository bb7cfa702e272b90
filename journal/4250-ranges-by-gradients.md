# 4250. Ranges by gradients, and quiet channels

**The problem.** A model in int8 should keep 97% of its labels and lose under half a point of top-1. On 2,000 photos, MobileNetV3 kept 90%, ResNet-50 96.5% and EfficientNet-B0 30%, and an earlier small sample had ConvNeXt at 80%. The graph had to stay one that our kernels take, which allows a tensor one range.

The trials below are judged by the variance of the logits' error, on 100 to 300 photos that are not among those 2,000. Each is one run.

## Where the error was
We multiplied each rounding's error by the gradient of a random mixture of the logits. For MobileNetV3, summing over a map before squaring gave 3.5 times as much as squaring first. So errors do not average out: whole maps round one way.

The worst tensors were on either side of a hard-swish. Some of their channels have a spread of 0.02 in a range of 40, and the depthwise layer after them has weights of norm 50. [171](171-a-better-quantiser.md)'s equalising cannot cross a curved activation. And half of each range held values below -3, which the activation ignores.

## What helped
| | MobileNetV3 | EfficientNet-B0 |
|---|--:|--:|
| As it was | 0.137 | |
| **Clipping**, by the gradient at the tensor itself | 0.059 | |
| and **amplifying** quiet channels, with their bending counted twice | 0.034 | 0.144 |
| with the gradient after the activation, and bending counted four times | 0.024 | 0.158 |
| and **splitting** three layers | | 0.104 |
| or about ten, with bending counted thirty times | | 0.047 |

- **Clipping** chooses each tensor's two ends. The cost of each comes from one histogram of gradients for each photo. Counting it three or ten times made no difference (0.024 and 0.026).
- **Amplifying** multiplies a channel before a curved activation and divides it afterwards, where the curve is nearly a line over that channel's values. It costs no time. By itself, counted twice, it put in errors of 0.010 and 0.033, so it now counts sixteen times.
- **Splitting** is for channels that live in SiLU's dip, where no gain is harmless. One in B0's first layer has weights of norm 124 after it, and spans less than a step. The two layers run once for the quiet channels and once for the others, with zeros in the weights, and are added. A `Concat` would waste nothing, but needs the channels reordered through the gates, and whole vectors of them.

**ConvNeXt needed none of that so much as floats for its convolutions,** which read the residual stream with its huge peaks. With them in int8 its error was 0.022, and without 0.002, both at 0.52 of the time of floats. So in a network with norms, convolutions stay in floats if they have under a sixth as many weights as its matrix products.

A mean over a rectified map is now written as a pool, which lets the kernels run all of ResNet-50.

## What failed
- **The gradient at a tensor says that any clipping is free where its activation is flat.** It put hard-swish's floor at -2.9, so every silent value became -0.05. Results then jumped between 0.03 and 0.20 with the settings, and we blamed the biases.
- So we corrected each bias in turn on the quantised network ([the patch](4250-centring.patch)). Once the clipping was mended that gave 0.026 against 0.024 for MobileNetV3. It ruined B0 (1.1), and we did not find why.
- Quantising B0's sigmoids and gates too gave 0.207 against 0.144.

## Measured
On 2,000 ImageNet validation photos, two of each class. Ranges came from 128 others. Each figure is one run, with an error of up to a point for labels and half a point for top-1.

| | Top-1 in floats | Labels kept before | Top-1's change | Labels kept now | Top-1's change | Goal |
|---|--:|--:|--:|--:|--:|---|
| EfficientNet-Lite2 | 76.5 | 97.85 | -0.10 | 98.35 | +0.25 | met |
| ResNet-50 | 80.35 | 96.45 | -0.60 | 97.6 | -0.15 | met |
| ConvNeXt-T | 81.6 | not run | | 98.4 | +0.15 | met |
| MobileNetV3-Large | 77.05 | 90.35 | -2.10 | 96.1 | -0.30 | **missed** |
| EfficientNet-B0 | 77.9 | 30.45 | -49.6 | 93.9 | -1.15 | **missed** |

MobileNetV3 was scored twice. Before splitting, and with bending counted four times, it had 96.3 and -0.65. With three layers split, B0 took 0.38 of the time of floats on the kernels, and MobileNetV3 with none 0.36. Their last forms were not timed there. On the runtime, B0's took about 1.5 times as long as without splitting.

## What it costs, and what is left
All three steps need PyTorch, and are left out without it, with a note. A graph that our interpreter cannot run gets no clipping. Gradients are taken in forked processes, since on a machine with a GPU a process that has taken one cannot fork the workers that learn. Threads within one such process crashed now and then.
Quantising MobileNetV3 takes twice as long as before, and `train` does it up to five times.

Clipping makes a rare class's peaks likelier to be cut if no photo showed them. What is left of MobileNetV3's error is spread over a hundred tensors, and a quarter of it is the weights' seven bits. The next step would be to tune the weights through the rounding.
