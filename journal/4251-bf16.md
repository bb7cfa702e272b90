# 4251. Serving bf16

**The problem.** A model that int8 changes too much had only floats. The goal was 0.6 of their time with 99% of their labels. An `exact` answer had to stay checkable, be the same on all of a version's servers, and be sealed.

**Why that is hard.** A product of two numbers in bf16 is exact in floats, so engines differ only in the order of their sums. But the next layer rounds those sums to eight bits, and a last bit then becomes a whole step. Two right implementations of ConvNeXt-T gave logits 0.008 apart, where an exact answer promises 1e-4. So the order must be part of the model.

## What the instructions do
[This program](4251-instructions.c) ran on one core of a busy Emerald Rapids.

| | Billions of multiply-adds a second | Its order, in all of 512,000 sums |
|---|--:|---|
| Floats | 58 to 76 | |
| `vdpbf16ps` | 32 to 35 | One chain, with the odd input of each pair first |
| AMX | 464 to 478 | A chain of the even inputs and one of the odd, for each 32. Their sum joins the total. |

We had meant to use `vdpbf16ps`, whose order is the runtime's own, so that a plain graph of two casts and a product would be the reference. On this processor it is half as quick as floats. AMX has that order in only a third of its sums.

## Options
| | Why not, or why |
|---|---|
| ONNX Runtime | Its wheel has no quick product in bf16 that we know of for x86. Casts around a product in floats save nothing. |
| OpenVINO or oneDNN | They also cover convolutions. Their order follows the processor and the shape, no standard graph gives their bits, and the seal cannot see their packed weights. |
| A whole network on our kernels | It needs every norm, activation and depthwise layer with the runtime's bits. |
| A function of the model's own | It is neater to recognise, but any such model counts as opaque, which weakens its seal. |
| **Standard operators in AMX's order, which a server swaps for one operator of ours** | Chosen. |

## The design
`train` spells each large matrix product as products of 16 terms and two `ReduceSum`s. Inputs under 2^-40 count as zero, so there is no subnormal number for AMX alone to flush. `CumSum` would have fixed the order by the standard, but it counts as a step, and the trace of ViT-B would have held gigabytes.

A server knows those nodes by a hash, and puts a custom operator in their place. It compares both graphs on the probes, and keeps the standard one if a bit differs. The weights are stored as the tiles read them and stay tensors of the session, so the seal needed no change. Without AMX the kernel does the same sums in floats. The rest of the model is in floats on the runtime, so [4150](4150-the-same-code-on-every-server.md) applies.

The standard graph takes about seven times as long as floats. So `train` measures labels on an imitation that rounds alike and sums in the runtime's order.

## Measured
ConvNeXt-T took 0.45 of the time of floats (57 ms against 126), in one run of turns on one busy core. That leaves out the seal's reading. The imitation kept 99.9% of the labels of 2,000 photos, and its top-1 rose by 0.05. The kernel had the standard graph's bits on the probes. No other real model was measured, and neither was the time without AMX.

**A bug on the way.** Every session was at first given our operator. The runtime adds its domain to a table with no lock, so two sessions of any model that opened at once could fail. Now only these models' sessions get it, one at a time.

## Left
- Convolutions stay in floats, so `train` refuses bf16 for MobileNetV3 and ResNet-50. So do attention's own products, and layers whose widths 32 does not divide.
- Zen 4 and 5 could do AMX's order with `vdpbf16ps`, on weights that are paired anew. None was at hand to time, so it is not built, and `train` refuses there after timing the kernel in floats.
- A server of release 0.5, or one with another execution provider, runs the standard graph.
- A product is not stopped half-way, and cannot borrow lanes.
