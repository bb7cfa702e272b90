# Batching only what the graph shows to be safe

**Problem.** An outside audit found one tenant changing another's `exact` answer. Dynamic quantisation
gives a batch one scale. [Entry 40](040-batching-and-the-runtime.md) knew that, and tested for it with eight
probes. Behind a ReLU6 all eight saturate, so they share a scale alone too, and only dim images show the
difference. `Quantised` in `harness/odd_models.py` is such a model. On release 0.1 its scores were off by
0.008, and behind a backend that batches, 24 of 64 answers were wrong.

| Option | |
|---|---|
| More probes, or dimmer ones | The next model will saturate somewhere else. |
| A list of operators that mix rows | Misses a softmax or a reshape along the batch axis, and every operator that we have not heard of. |
| Never batch | Simple, and gives up what entry 40 gained for tiny models, and a GPU's whole throughput. |
| **Follow the batch axis through a list of known operators** | A proof. What it does not know is not batched. |

It needs little shape inference, thanks to one observation: a reshape keeps the order of the numbers,
so rows that lead its input and its output stay whole, or else one row alone would not have run.
The probes stay, for kernels that round a batch differently.

**Is it sound?** We drew 19,971 random graphs of up to nine steps, from operators and axes chosen to
mix rows, and ran each in ONNX Runtime with 2, 3 and 4 rows against its rows alone. It passed 4,914, of
which none mixed rows. Seven failed to run as a batch, which the probes catch. Of the 15,057 that it
refused, 9,188 really mixed them. The cases worth keeping are in `crates/bundle/src/graph/tests.rs`.

**A backend** batches where we cannot see. We first meant to rewrite Triton's configuration, but that
covers only uploads, and Triton fills in batching by itself where a configuration is silent. Sending one
request at a time works on any backend. It costs the lanes, so a flag lets an operator vouch instead.

**Training** labelled small images in batches too. One at a time takes 5.9 ms for a step's 256 images,
against 3.6. `eval` and the checker never batched.

**What we guessed wrong.** That real networks would pass with the obvious operators. EfficientNet-Lite
did not: PyTorch spells each padding as seven operators on constants, which the analysis now evaluates.
A vision transformer's class token, made by `Expand`, is still refused.
