# 5109. FP16 ports lost their rounding

**Found by** a lead from an independent test of models at db498c4a. A small model with FP16 ports was 6.5e-3 from its file.

**Cause.** `deploy` puts a `Cast` around each such port. The runtime computes in FP32, adds casts of its own, and drops each pair. So the input and the scores were never rounded to 16 bits.

**Fix.** A reshaping now stands between the two casts, and the runtime does that in FP16. A `Concat` worked too, but hid a model's softmax and its own scaling from `deploy`. This changes only new bundles. A file that an earlier release deployed can be deployed again as it was, with a note.

**Tests.** `test_ports_in_fp16_round_as_the_files_do` and `test_a_file_in_fp16_that_0_6_deployed_can_be_deployed_again`.

**Cost.** Two casts and a copy of the input, which were not timed.
