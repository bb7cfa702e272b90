# 3040. One arithmetic for each version

*The rule for which processors may serve a version was replaced by [4150](4150-the-same-code-on-every-server.md).*

**The problem.** Servers were sorted into numeric classes by the names of their processors and libraries, and only one class could be compared closely. Each gap in that had been given a rule: a chosen kind of processor (2004, 2203), nudged inputs (2200, 2433), excuses in votes (2605) and a flag for saturation (2430). Three kinds of wrong answer were left. A lone server could be off on a model with a step, int8 scores changed when a model moved, and a quantised ResNet-18 from PyTorch changed 50 of 300 `exact` labels on AVX2.

All of those rules guessed from a name what a server can simply show.

**The rule.** A version's known answers define its arithmetic. A smooth model must be within 1e-4 of them, and one with a step must have their bits. No sum saturates ([3042](3042-no-sum-saturates.md)). A server that differs may try again as an older processor ([3041](3041-computing-as-an-older-processor.md)), and otherwise does not offer the version. So frontends compare any two servers, and know nothing of processors.

**Seven outputs are too little evidence.**

| Option | Why not, or why |
|---|---|
| Compare the outputs alone | A model that gives only labels passes on any processor. Lite2 with an argmax did on SSE, whose logits are up to 6e-6 away. |
| More probes | A near tie is too rare for any number of them, and a client can repeat one. |
| Require the same processor wherever floats lead into a step | Lite2's floats have the same bits on AVX2 and AVX-512, so this would idle or slow servers for nothing. It is kept for steps inside a branch or a loop, which cannot be read. |
| Let an argmax or a top-k count as smooth | Every server could serve it, but two exact answers could have different labels. |
| Hash every tensor of the graph | All of them are then in memory at once. |
| **Hash what enters each step** | Chosen. It is taken from the optimised graph, since to tap the original would undo the fusions that decide the bits. It ignores the order of values and zeros, so blocked layouts do not matter. |

A server on the recorder's platform skips all of this. On another it runs the recorder itself, in a child, and compares the two recordings. That costs about what the second load did which such servers used to make. Its real load is then held to its own recording to the bit, so the loading code has one rule.

**Measured** with [this script](3040-matrix.py), on EfficientNet-Lite2 in seven forms and 24 photos. The processors are one AMD EPYC with features hidden. Times are of a load on a crowded machine, in a development build, and the rows are for a deploy from AVX-512.

| Form | AVX-512 | AVX2 | SSE |
|---|--:|--:|---|
| Floats | 1.3 s | 3.0 s | 5.6 s, within 6e-6 |
| Floats and an argmax | 1.0 s | 3.0 s | Refused, by the trace alone |
| int8, 7 bits | 0.8 s | 2.9 s | Refused |
| int8, 8 bits | 1.1 s | 5.9 s | Refused |
| The same and a top-5 | 0.8 s | 5.3 s | Refused |
| The same and a softmax | 1.0 s | Refused | Refused |
| Dynamic int8 | 1.2 s | 3.3 s | Refused |

Every AVX2 server that loaded a form gave AVX-512's bits on all 24 photos. Deployed from AVX2, all seven loaded on both with equal bits, and only for the softmax did AVX-512 have to compute as AVX2.

**Wrong guesses.** We expected floats to differ between AVX2 and AVX-512, and these convolutions do not. We expected static int8 never to, and its softmax does.
Smooth models were at first allowed 1e-5 of their largest score, as in spot checks. An independent check served boxes scaled to 640, and got two exact answers 1.7e-3 apart. The bound for a load is now 1e-4 alone.

**Cost.** The code grew by about 700 lines, though 1,270 went. A softmax after int8 makes a mixed fleet run as its oldest processor, for last bits that no step follows. To allow those 1e-4 would be safe, and is the first thing to try if that hurts.

**Left.** A smooth model that is steep only on other inputs than the probes can differ between processors, and a spot check then takes the rarer kind for faulty. Nudges used to excuse that. Intel, Arm and real AVX2 machines are untried. Stored traces depend on the list of continuous operators, and on how the runtime optimises.
