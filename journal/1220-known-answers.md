# 1220. Known answers

**The problem.** A server's expected outputs were its own first outputs. One that was wrong from its start answered until a spot check found it, and for good in a fleet of two. Which output was right had to be guessed from the majority of the day, and most of the code for verdicts mended wrong guesses.

**The rule.** `deploy` records the probes' outputs, and a server reproduces them before it offers the version.

**Where they live.**

| Option | Why not, or why |
|---|---|
| In the manifest, written by `train` | The manifest's hash is the digest, and another machine records other bits. The same file must get the same digest, and stored bundles have none. |
| In the store's record of the version | They are 1 kB for the demo, 28 kB for a ResNet and 133 kB for EfficientNet-Lite2 with its parity sizes. Every node watches that record. |
| Recorded by the first server to load | A faulty server would then define the version. |
| **A file beside the bundle, named by its SHA-256 in the record** | Chosen. Release 0.3 ignores both. A lost or damaged file fails the load, and does not pass for a version without answers. |

They are recorded in a child process, since a model can hang or crash whatever runs it. A machine without the runtime must say `--no-known-answers`: to fall back silently would switch the check off where nobody looks.

**How close another class must come.** We have one kind of processor, so [a preloaded library](../harness/processors.py) hides features from `cpuid`, and ONNX Runtime really runs its older kernels. A faulty processor is played by one that rounds upwards.
These are the median and the worst distance of the model's seven probes from an AVX-512 VNNI recording, by [this script](1220-classes.py):

| Model | AVX2 | SSE | Rounding upwards |
|---|--:|--:|--:|
| The demo's | 1.0e-7, 2.1e-7 | 9.7e-8, 2.3e-7 | 4.7e-6, 5.5e-6 |
| ResNet-18, floats | 2.4e-7, 2.8e-7 | 2.4e-7, 3.3e-7 | 8.9e-6, 1.4e-5 |
| ResNet-50, floats | 2.5e-7, 3.5e-7 | 2.9e-7, 3.5e-7 | 1.1e-5, 1.7e-5 |
| ResNet-18, int8 by `quantize_static` | 0.097, 0.18 | 0, 0.019 | 0.24, 0.34 |
| ResNet-50, the same | 0.10, 0.17 | 0, 0 | 0.32, 0.49 |
| ResNet-18, by `train --serve int8` | 0.10, 0.14 | 0, 0 | 0.33, 0.40 |

Every sound server loaded, and every faulty one was refused, because it declared the recorder's class and its bits differed. Deploying took 0.1 s for the demo and 1 to 9 s for the rest, on a crowded machine.

No single tolerance would do. The 2% that spot checks allow in int8 would lock out every AVX2 server, which saturates where VNNI does not, and its parity model was up to 0.83 away. One that admits those would admit the faulty processor in floats.
So the class says whether it saturates, and only that pair gets 0.5.

**What is left.** Between classes the check is only as good as its tolerance: had the faulty processor been of a saturating class, it would have passed in every row. Equal bits on two physical machines of one class are unverified. If they differ, the server refuses the version and says why, and the class needs another field.
One faulty server stops a rollout, as any failed load does. We kept that, since the deploying machine may be the faulty one, and the message names the server.
