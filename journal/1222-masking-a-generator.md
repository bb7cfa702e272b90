# 1222. Masking a generator

**The problem.** A random operator keeps its generator and its attributes in one block. The block changed in every run and so left the seal, and a flipped bit in a mean gave wrong answers that no check could find ([1072](bugs/1072-two-more-draws-by-chance.md)).

**The options.**
- Fixed offsets would break with the next ONNX Runtime.
- Masking whichever words the warm-up changes misses an operator in a branch that the warm-up does not take. For a cache, such as a regular expression's, each newly written word would cost a fresh load.
- **Learning the words from a small model of our own** was chosen. We already ran each random operator there, to see which blocks change. It now says which 8-byte words do, and blocks of the same size and class are masked before the model first runs.

Every random model takes this path, so the graph no longer has to guess whether one draw decides on another, and that code is gone. A block that changes elsewhere in the warm-up still leaves the seal whole.

**The test.** `test_no_answer_leaves_with_a_fault_in_a_random_operators_own_attribute` now passes, and the tests of false alarms in `test_seals.py` and `test_draws.py` still do.
