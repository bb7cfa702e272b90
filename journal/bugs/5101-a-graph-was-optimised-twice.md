# 5101. A graph was optimised twice

**Found by** an independent test of models at db498c4a. With no flag, 1% of a classifier's exact answers were a step off, and another model was never served. On AVX2, every answer of a quantised SE-ResNet was wrong.

**Cause.** ONNX Runtime's optimiser is not idempotent, and we gave it its own output in three places: the head that follows our kernels, a graph rewritten for exact sums, and the copy with which the kernels are compared. It fused the head's products once it knew the batch, and merged two roundings that its first pass had left side by side. The known answers came the same way.

**Fix.** A model to open says whether it has been optimised, and then gets no pass. The rewriting folds its own constants. The same mistake was mended in three more places:

- A transformer's head was cut from the file, and optimised with other shapes than the whole. It is now cut from the optimised graph.
- The planner's questions to the runtime were optimised, so they could have been answered by other operators.
- With our product in bf16 the runtime knows fewer shapes. The kernel is used only if all other operators come out the same.

Two leads were closed with it. `QLinearAdd` is compared with the runtime on every pair of bytes, and a panic in the planner leaves the model to the runtime. Neither was seen to happen.

**Tests.** `test_a_server_gives_the_bits_of_the_file` serves ten graphs, from PyTorch's exporter, ONNX Runtime's quantisers and by hand, here and as AVX2. Each is compared to the bit with the file in ONNX Runtime alone. All three reproductions pass.

**Cost.** [5100](../5100-a-version-keeps-its-method.md) has the upgrade's, and [5107](../5107-what-is-left-of-exact-answers.md) the times.
