# 1342. Reading weights while they are in the cache

**The problem.** The seal's reading is bound by memory ([1341](1341-what-a-job-costs-beside-the-runtime.md)), yet the inference has just had every weight in the core's cache.

**The trial.** [This patch](1342-stages.patch) cuts the optimised graph into sessions of about 1 MB of weights, and reads each one's seal as it ends. A stage's weights are then certainly done with, so the promise holds.

| A job's CPU, over the bare runtime's | Whole | In stages |
|---|--:|--:|
| EfficientNet-Lite2 | 1.158 | 1.188 |
| ResNet-50 in int8 | 1.120 | 1.183 |

Stages of 0.5 and 3 MB did not beat the whole model either, in a noisier run. We had expected to gain 4%. We suppose that the extra runs, each with its own plan and buffers, cost more than the cache saves, but did not profile it. It was dropped.

One session would need a call between operators, and proof that no later operator reads a block. ONNX Runtime offers neither.
