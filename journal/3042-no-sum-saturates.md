# 3042. No sum saturates

**The problem.** On AVX2 without VNNI, the runtime adds pairs of int8 products in 16 bits. [2430](bugs/2430-int8-on-every-processor.md) switched that off if the file had wide int8 initializers and the deploying machine did not saturate. PyTorch writes its weights as `Constant` nodes, which that missed.

**The first plan** was to set the runtime's `session.x64quantprecision` always, since it acts on the optimised graph. [This script](3042-spellings.py) spells one product in 28 ways, and compares emulated AVX2 with VNNI.

| Spelling | Without the setting | With it |
|---|---|---|
| Initializers, constants, folded casts and transposes, weights that the graph quantises, dynamic quantisation, a branch's own weights | Saturates | Exact |
| Weights that two products share | Saturates | **Fails to load** |
| `QLinearConv` with signed activations | Exact | **Fails to load** |
| Weights that are also inputs of the graph | Saturates | **Saturates** |
| Weights that a branch takes from outside | Saturates | **Saturates** |
| Two activations, the second signed | Saturates | **Saturates** |

**The fix.** We make the same change ourselves, on the graph that the runtime has optimised. Whatever the file said, it has become one of nine operators by then. If the second operand is signed, and is not a constant within ±64, three nodes add 128 to it and to its zero point. The runtime folds those for constants. A model that needs no change is loaded from its own bytes, so 7-bit models keep their kernels.

**What failed.** The optimised graph does not state every tensor's type. An independent check found that signed activations were then taken for unsigned, and a model in the quantiser's default types did not load. The zero point's type now decides.

**Cost.** Only on AVX2 without VNNI. A load of Lite2 in 7 bits took 1.8 to 2.1 s, against 1.6 to 1.8 s for release 0.5. Lite2 in 8 bits took 49 ms with unsigned weights, against 29 ms with saturation, measured with the runtime's setting on a crowded machine.

**Left.** The nine operators are a list, which a later runtime could outgrow. Answers from a machine with VNNI would then probably keep AVX2 servers out, but those from an AVX2 machine would not.
