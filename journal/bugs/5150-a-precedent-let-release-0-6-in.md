# 5150. A precedent let release 0.6 in

**Found by** an independent test of the fix in [5101](5101-a-graph-was-optimised-twice.md).

**How it showed.** A version was deployed with `--no-known-answers`, and one of its two servers went back to 0.6. Then 8 of 1,500 exact answers were off the file's, by up to 0.029.

**Cause.** Only known answers kept 0.6 out of a model that it optimises twice. That release does not read a precedent's method. So it could also have joined servers that keep 0.5's saturated sums.

**Fix.** A server that may set a precedent makes the recorder's comparison too. If 0.6 would make another model, or if the sums saturate, the stored precedent names a processor that no machine has. The true one is in a field that 0.6 does not read.

**Test.** `test_0_6_joins_a_version_without_known_answers_unless_it_would_alter_it`, and the last check of [5151](5151-an-absent-server-was-forgotten.md)'s.

**Cost.** Until a version has its precedent, a server optimises a model with steps up to twice more. That was not timed. To go back, such a version needs 0.6's `record-answers MODEL`.
