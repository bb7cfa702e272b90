# 3861. Parity models on the kernels, and pieces for several threads

**The problem.** A parity model takes several sizes, and loops over its members, so it stayed on the runtime. As the model's own job got quicker, a full group's parity came to cost about twice as much as that job.

| Question | Chosen | Not chosen |
|---|---|---|
| Sizes | A plan for each, over one copy of the weights. Each plan packs them again, and must get the same bytes. | A network for each size takes eight times the memory. Planning at the first job would miss its deadline, and the comparison at load. |
| Members | One after another, with the checksums during the last. | A batch in the late layers would read the weights once. It needs a batch in every kernel, and was not built. |
| The loop | A `Scan` between `Unsqueeze` and `Squeeze` is unrolled by renaming its tensors. | |
| The head | All that the outputs still need, once the kernels' tensor is an input. It may hold no convolution and no loop. | "All nodes after the last convolution" loses those that read the input's shape. |

The float stem inside a loop cannot be made an output of the model. So the runtime now runs those operators alone, on noise, for every size.

| The kernels' time over the runtime's, on a Zen 5 | |
|---|--:|
| Lite2's parity, four tiles of 132 | 0.53 to 0.60 |
| Two of 196 | 0.47 |
| One of 164 | 0.41 |
| With a learned stem on patches, two of 130 | 0.68 |
| An older parity model with 8-bit weights, on plain AVX2, beside the runtime's exact sums | 0.78 |

The last takes about 0.8 of the time of its float model on those kernels. On one busy core, deploying and loading Lite2 in int8 takes about a second longer than before. No fleet was measured.

**Pieces.** Every layer in int8 is now pieces that threads claim from a counter ([the crew](../crates/kernels/src/crew.rs)), with scratch memory for each thread. A piece checksums the blocks of weights that only it uses, and the next layer's first piece does the rest. A use of a block that is already checked panics. Layers in floats are still one piece each, apart from the stem.

Tests show the same bits on one thread and three, after a stop at any piece, and no output with a flipped bit. **The gain in latency is not measured:** on two crowded cores, two threads took ResNet-50's best time from 12.2 to 9.4 ms, and did nothing for Lite2.
