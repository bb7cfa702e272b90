# A configuration that the graph contradicts

An independent check at 68a94b86 deployed a tagger whose repository has timm's `config.json` beside an export that takes NHWC, BGR and 0 to 255. It got timm's recipe, and a tag scored 0.006 in place of 0.993. Only the size was ever compared with the graph.

**A configuration describes the tensor that its library gives the model's first layer, so it is held against all that the file shows of that tensor.** `config/graph.rs` follows the pixels from the input to the first operator that is no plain rearrangement or arithmetic.

| The graph | What is set aside | Flags |
|---|---|---|
| Has another layout or number of channels, takes uint8 and never scales it, or resizes, crops or splits the photo | The whole recipe | `--resize`, `--mean`, `--std` |
| Scales the pixels itself | The scale | `--mean`, `--std` |
| Has another size (as before) | The resizing | `--resize` |
| Has another number of classes | The whole configuration | `--no-model-config` |

A model that only scales its pixels keeps the resizing, since the guide has always told its owner to override just those values. A new head often keeps its base's recipe too, but a configuration of another model altogether looks the same, and mending `num_classes` is one edit.

## What lost

- **Running the first steps on a probe,** and comparing the result with the configuration's scale. It would tell a harmless `Mul` by 1 from a real one, but needs a second session, and any scaling that it found would still end in a request for flags.
- **Refusing every uint8 input.** A graph that casts and then normalises is the usual way to save bandwidth, and its answers were right.
- **Holding our own exports to the rule.** They are built by the library and compared with PyTorch, so arithmetic at their start is the architecture's.

A scaling that an optimiser folded into the first convolution leaves no trace, and nor does an NCHW model that takes BGR. `train` warns of a doubtful scale from the photos themselves.

## Scores in 8 bits

They get a `DequantizeLinear` with the scale and zero point of the operator that made them. That happens only under `--output` or `--form`: whole numbers may as well be a mask or a code, and clients of an earlier version get them as they are.
