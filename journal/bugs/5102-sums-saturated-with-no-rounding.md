# 5102. Sums saturated in a model with no rounding

**Found by** an independent test of models at db498c4a. As AVX2, a model with only `DequantizeLinear` changed 16 of 200 labels. A second script had a model with 4-bit weights differ between AVX2 servers with and without VNNI.

**Cause.** Both were judged by the file's operators, and the runtime fuses those into integer products.

**Fix.** Any graph that makes or reads a quantised tensor is optimised and searched for products that can overflow. The list of those products now fails safe: an operator outside the ONNX standard that reads wide signed weights, and is not known, is refused on such a processor. The second script's cause had gone with [4150](../4150-the-same-code-on-every-server.md), since servers share a version only on the same instructions.

**Tests.** The cases "no rounding" and "weights of four bits" of `test_a_server_gives_the_bits_of_the_file`, and `a_product_that_a_later_runtime_brings_is_not_left_to_saturate`. The first script passes. The second needs AVX-VNNI, which this machine lacks, so a copy was run with the machine's own AVX-512 VNNI beside AVX-512 without it. That shows the bug in 0.6, in 29 of 2,000 answers, and none now.

**Cost.** On AVX2 without VNNI, such a model is optimised once more as it loads, and its products use the slower exact kernels.
