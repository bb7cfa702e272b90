# 600. Operators were outside the seal

**How it showed.** A flipped bit in a [classical model's weights](424-weights-that-are-no-tensors.md), or in any operator's attribute, gave wrong exact answers. In a network of EfficientNet-Lite0's size and shape, a flip in an activation's slope made 10 of 10 wrong.

**The cause.** An operator keeps its attributes, trees and tables in memory from C++'s `operator new`, and not from the allocator that we give ONNX Runtime.

**The fix.** The executable now has its own `operator new` and `operator delete`, and the seal takes in what a session allocated while it built its operators. Two lines of its log say when that is. If a release stops writing them, the server warns and seals the tensors alone.
Running each query on two copies would have doubled the work, and missed a fault that both share.

Two runs each of one client and a one-lane server on a shared machine. The times are the server's own means.

| | An inference before | After |
|---|--:|--:|
| The demo's model | 116, 119 us | 100, 115 us |
| That network | 10.5, 11.5 ms | 10.3, 13.7 ms |
| 300 trees of 1,023 nodes | 213, 446 us | 970, 606 us |

A forest pays most, since a query reads little of it. The time to verify now counts when a server decides whether a model is cheap enough for its serving loop.

An operator that changes itself would pass for damage. We put 645 of ONNX's own test cases, of 165 operators, into a branch that no warm-up takes, and ran them on ONNX Runtime 1.32 with one thread and two. On 1.22 it lacked nine of them.
Only `RegexFullMatch` changed itself, and [a layer that writes to its weights](601-a-model-that-writes-to-its-weights.md). [A fresh copy now tells such changes from damage](840-a-change-that-a-model-makes-itself.md).

**What is left.** The code, the graph's plan and a value in the middle of an inference are outside this seal. [841](841-the-runtimes-code-was-outside-the-seal.md) says how much of that could be closed.

**The test.** `test_no_answer_leaves_with_a_fault_outside_the_weights` and `test_no_answer_leaves_with_a_flipped_bit_in_a_classical_models_weights` were expected to fail, and now pass. `test_no_answer_leaves_with_a_flipped_bit_in_a_leaf_that_no_probe_reaches` in `tests/test_seals.py` failed without the fix.
Two servers also answered 63,184 queries with no false alarm while each loaded and dropped ten other models.

**The attack.** An independent attempt [crashed it with a preloaded allocator](640-a-preloaded-allocator-crashed-the-server.md), and found [one false alarm](641-a-late-draw-passed-for-damage.md). Otherwise 70 models answered some 15,000 queries with no other, on real servers with one thread for an inference and with three.
They had convolutions, recurrent and attention layers, quantised operators, loops, texts, trees and three exports from PyTorch. Most had sizes that follow the input, and half were in a branch. The wheel, built without `lab/`, did the same.
Four servers of a coded fleet loaded and dropped 30 of them under load. A forest of two million nodes took 6.8 ms for a query where it had taken 2.3, and 1.4 GB on two lanes where it had taken 1.1.

A second attempt served 123 models on four lanes. Most were exports from scikit-learn: forests, boosted trees, SVMs, neighbours and pipelines. The others had recurrent layers, loops, scans, halves, quantised weights and texts.
Each was served as it is, in a branch that only queries take, and in one that the probes take too. [One never loaded](840-a-change-that-a-model-makes-itself.md). After that fix, all 7,380 answers matched Python's onnxruntime, and the server logged no warning.
Another server loaded and dropped six of them 32 times. Its own memory rose from 24 MB to 48 in the first 21 rounds, and no further.
