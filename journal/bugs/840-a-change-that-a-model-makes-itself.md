# 840. A model that changes itself never loaded, or was not sealed

**How it showed.** A `BatchNormalization` in training mode was in a branch that the probes take and the warm-up does not. No server loaded it: "its weights have changed in memory".
And a flipped bit gave wrong answers in any operator of a model that has [a regular expression](600-operators-are-sealed-too.md) or [a late draw](641-a-late-draw-passed-for-damage.md).

**The cause.** There were two rules for what a model changes itself. Known operators switched the seal off for all operators. Others were [rehearsed after a false alarm](601-a-model-that-writes-to-its-weights.md), which a load never got to.

**The fix.** One rule replaces both. When a run has changed sealed memory, the server loads a fresh copy and runs the same input there. If blocks of the same sizes change in that, they are the model's own doing, and leave the seal. Anything else is damage.
No server now leaves service for such a model. The cost is that the job waits for one load: once for each copy and each such operator, and whenever there is real damage.

**The test.** Both cases of `test_a_model_that_writes_to_its_own_weights_is_no_damage`, and `test_no_answer_leaves_with_a_fault_beside_an_operator_that_changes_itself`, in `tests/test_seals.py`, failed without the fix.

**The attack.** [Damage could pass](860-damage-passed-for-a-models-own-change.md), and [a sound model was taken for damaged](861-a-draw-by-chance-passed-for-damage.md). With those mended, a weight of a model that writes to itself was flipped six times
under twelve clients. None of 25,756 answers was wrong, and the server was back in about 0.1 s each time.
