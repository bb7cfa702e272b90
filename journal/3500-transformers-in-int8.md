# 3500. Transformers in int8

This design has since been merged, with the changes of [3890](3890-the-form-of-a-transformer-in-int8.md). This entry describes its first version.

## The problem
Static int8 keeps 96.6% of ViT-B's labels, and gives DINOv2-small a cosine of 0.975. The runtime also spends a quarter to a third of its time between the products. An independent check's prototype mended both, with a scale for each token and attention in 16 bits. But its arithmetic was defined only by its own code, so nothing could have checked `exact`.

## The design
**The quantised model is a standard ONNX graph that has one right answer, to the bit.** The runtime is then its reference and its fallback. Known answers and the comparison at a load need no change.

| Option | Why not, or why |
|---|---|
| The runtime's `LayerNormalization`, `Softmax` and `Gelu` around integer products | Their last bits are the library's own and can differ by processor ([3040](3040-one-arithmetic-for-each-version.md)), and a rounding follows each. Not built. |
| A custom operator with a reference of its own | It could fuse multiplications with additions. But it needs a new format, and a second implementation wherever a model is run, and 0.5 could not serve it. Not built. The loops that it would shorten take about 8% of ViT's time, so we estimate a gain of 2 to 3%. |
| **Only operators that are exact or round once** | Chosen. It has about 2,950 nodes, and the kernels matched it on their first run. |

- Sums of whole numbers are made by `MatMulInteger`, or by `MatMul` in doubles, where no order can matter. Sums of floats are made by `CumSum`. ONNX does not spell out its order, but a running sum has only one sensible order.
- The exponential is a cubic to the 16th power, within 0.8 in 4,095. An activation is `max(x, 0) - a * p(a)^4`, with `p` fitted to the model's own.
- Each token's groups of up to 384 channels are rounded to bytes over their own range. Channels are evened first, and the biases make up for the mean error.
- Weights are stored unsigned, so the runtime cannot saturate on AVX2 ([3042](3042-no-sum-saturates.md)).
- The graph avoids what the runtime fuses into other roundings: a `Mul` straight after the cast of `MatMulInteger`, and `Div(1, x)`.
- If the head reads only the first token, the last layer computes only that. We find out by filling the others with NaN.

**The kernels know a layer by a hash of all that it computes:** operators, attributes, wiring and constants. The planner checks every parameter's type and shape, and that no sum can overflow. A matcher would have spelled the graph a second time. A changed constant that no probe reaches passes the comparison at a load, and only the hash catches it.

**The quantiser measures a model, and does not match its spelling.** It finds the norms, softmaxes and products, and runs the graph between them on unit vectors. A layer is accepted only if those weights reproduce its output. It read ViT-B and DINOv2 from transformers, and small random ViT, DeiT, DINOv2 with registers and SigLIP from timm, and ViT and SigLIP from transformers.

A run is a list of phases. Each has independent pieces (a head, 64 outputs, or 18 tokens), and the flag to stop is read before each.

## Measured
Accuracy is on 2,000 ImageNet validation photos, cropped to their centres. The quantiser saw 32 others, and nothing was tuned after scoring.

| | Goal | Found |
|---|--:|--:|
| ViT-B/16, labels kept | 99% | 99.2% (16 changed) |
| Its top-1, from 82.15% | -0.5 | -0.10 ± 0.34 |
| Its logits' cosine, mean and worst | | 0.9991 and **0.74** |
| DINOv2-small's cosine, mean and worst | 0.998 | 0.9986 and 0.95 |

Times are of CPU, on one Zen 4 core of a machine with a load of 40 to 70, in turns. Ours is a release build with its checksums and the head, outside a server. The runtime's model has static int8 with `train`'s settings. Each ratio is of the medians of 6 or 12 photos.

| | The runtime, ms | Ours, ms | Ratios | Goal |
|---|--:|--:|---|--:|
| ViT-B/16 | 139 to 181 | 91 to 115 | **0.61 to 0.67** (9 of them) | 0.6, missed |
| The same, beside dynamic int8 | 162 | 111 | 0.68 (3) | |
| DINOv2-small | 91 to 102 | 42 to 46 | 0.44 to 0.47 (6) | 0.55 |
| The same, beside dynamic int8 | 99 | 46 | 0.46 to 0.52 (3) | |

**The roofline.** ViT needs about 245 million `vpdpbusd`, and Zen 4 does one in a cycle. In a profile the loops of those took 88 ms, of about 115. Attention's products took 9, checksums 3.5, the activation 2.6, the exponential 1.5 and the patches 1.4. The prototype's 0.57 was on Zen 5, which does two in a cycle. We had none to try.

- **Bits.** On six photos of each model, AVX-512 and AVX2 kernels gave the runtime's outputs exactly. On two, the runtime's encoder gave the same bits as AVX-512, AVX2 and SSE. The head's differed on SSE.
- **A real server** gave the graph's bits for both models, from bundles that `train` wrote. Release 0.5 did too, for DINOv2.
- **Memory.** ViT's server with one lane had 156 MiB, against 207 on the runtime in static int8. Its loader peaked at 421 MiB against 343, and took 10 s against 5.
- **The fallback is slow.** The runtime takes this graph 0.94 (ViT) and 1.22 (DINOv2) of the time of floats, by `train`'s stopwatch.

## What failed, and wrong guesses
- Weights of 7 bits give DINOv2 0.9966 where 8 give 0.9986, on 100 photos. So plain AVX2 does each product twice, and took 3 to 4 times as long as AVX-512 in a development build.
- A constant size of group gained 3% in one run and nothing in the next. Prefetching the residual stream gained nothing. Both were dropped.
- In a development build checksums take 12% of the time, as the library's loop is not inlined. Time a release build.
- SigLIP's head differed in its last bit when its input had a fixed batch of one, probably because the runtime fuses by the shapes that it knows. The head's input now has the model's own first side.

## What is left
**Before it can be merged:**
1. **`train` and `deploy` time the model on the runtime.** So they report 1.22 and 273 ms for DINOv2, advise leaving out `--serve`, and put that time in the manifest. A parity model's budget would be far too large. They must time it as a server runs it, by `Runtime::open_for_serving`. Training with parity was not tried, and `eval` also runs the slow graph.
2. **A server without the kernels is slower than with 0.5's form:** on Arm, with several inference threads, or if `may_hang` is set. That flag is set where the head's rows cannot be followed, which is likely for SigLIP's `Tile` and for exports with a fixed batch. No such model was put on a server. Plain AVX2 is probably slower too, and needs 7 bits with better rounding (`round_again`).
3. **The head is still in the runtime's floats,** so a processor whose last bits differ there refuses the version. Write its norm and product in the exact form.
4. `train` falls back on static int8 without saying why. The log says "convolutions" for a transformer.
5. No test stops a run, or runs `train --serve int8` on a transformer. AVX-VNNI is compiled and was never run, and there is no Arm. No fault test has been made, and no server's CPU measured.

**Later:**
- For several cores, each thread needs its own last seven tables of `Places`. Each piece also needs its own checksum, as `Reader` goes through the weights in order.
- Heads of other than 64 channels, CLIP's norm before the first layer, gated activations, rotary positions, and inputs that are not floats with channels first all get static int8.
- Real weights were tried only at 224 pixels. Values get fewer bits as tokens grow, about ±380 at 1,370 tokens, so measure that.
- Find out why one photo has a cosine of 0.74.
