# 3863. Graphs from other quantisers

**The problem.** The kernels knew the graphs that `train` writes. Those of ONNX Runtime's quantiser and of PyTorch stayed on the runtime.

**The rule.** Any operator that takes each value of one image by itself only changes what its 256 bytes stand for. The runtime is asked for that table, by running the operator alone, so we have no sigmoid of our own. A table becomes a layer only when something needs its bytes, and between an expansion and its depthwise layer it is applied in the cache.

| Not such a table | What vouches for it |
|---|---|
| `QLinearMul` by a gate | The runtime multiplies all 65,536 pairs of bytes, and must round as we do. |
| `QLinearAveragePool` | It pools 131,000 windows of noise, and must give our bytes. |
| `QLinearConcat` | It gives each input's table. |
| Weights with a zero point | They may need nine bits. The few rows that do are multiplied twice. |
| Groups | A panel reads only its groups' channels, with zeros for the others among them. |

**Measured** outside a server on a Zen 5, as the kernels' time over the runtime's, in ten turns. All had random weights, and gave the runtime's bits on 4 to 30 photos.

| Model | Quantised by | Time |
|---|---|--:|
| EfficientNet-B0 | `train`; the runtime | 0.25; 0.29 |
| MobileNetV3-Large | `train`; PyTorch | 0.32; 0.35 |
| RegNetY-800MF | `train` | 0.45 |
| MobileNetV2 | `train` | 0.51 |
| SqueezeNet 1.1 | the runtime | 0.59 |
| GoogLeNet | the runtime | 0.65 |
| ResNet-26d | `train`; the runtime | 0.74; 0.69 |

**Left on the runtime.** Its quantiser's default has signed activations. The runtime then leaves many convolutions in floats, in an order of sums that we do not have. EfficientNetV2 from `train` begins with SiLU in floats. Windows that are not square and dilations have no kernel.
