# 424. Weights that are no tensors are not sealed

**How it showed.** After a flip in the coefficients of a `LinearRegressor`, 14 of 20 exact answers were wrong.

**The cause.** The operators of `ai.onnx.ml` have their weights as attributes, and ONNX Runtime keeps those in memory that it does not take from our allocator.

**The fix.** [The seal now takes in operators](600-operators-are-sealed-too.md).

**The test.** `test_no_answer_leaves_with_a_flipped_bit_in_a_classical_models_weights` in `tests/test_self_checks.py` showed it.
