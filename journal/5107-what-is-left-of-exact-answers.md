# 5107. What is left of exact answers

**What optimising once costs.** Nothing that a crowded machine could show. `deploy` of EfficientNet-Lite2 in int8 ran three times each before and after, in turns.

| | CPU of the command, before | After | One inference, before | After |
|---|--:|--:|--:|--:|
| AVX-512 with VNNI | 3.4 to 3.5 s | 3.2 to 3.7 s | 6.6 to 6.9 ms | 6.1 to 6.7 ms |
| As AVX2 | 5.8 to 6.3 s | 5.9 to 6.8 s | 10 to 15 ms | 10 to 16 ms |

**On plain AVX2.** The tests of kernels and known answers failed on a Zen 3. Both causes were in the tests: their reference let sums saturate, and one counted on a machine newer than AVX2. They, and the Rust tests of the bundle, the kernels, the runtime and the server, now pass with every process imitating AVX2. No real Zen 3 was run.

**Open, with an expected failure each in `test_kept_arithmetic.py`.**

| What | Why it is still there |
|---|---|
| A server that is cut off from the store keeps the old scores after `record-answers`, until spot checks outvote it. | Links and epochs name a version by its digest alone. [5152](bugs/5152-a-cut-off-server-kept-its-scores.md) has since mended that wherever a frontend has a server with the new scores. |
| If the store loses a precedent while no server that follows it is running or in reach, a new server can set another. | Running servers write it back, and nothing else holds it. It would have to be in the bundle store, which servers may only read. A version that was deployed with its servers running has no such record to lose. |
| A fleet that restarts with another ONNX Runtime or glibc serves nothing until `record-answers`. So does `up`, in silence. | A precedent that lapsed by itself would change scores with no order, beside any server that is only out of sight. `up` owns all of its servers, so it could record again. That was not reached. |

**Open while 0.5 runs.** That release has been shipped, and nothing can change what its nodes do.

- Its frontends can follow an old disk of etcd's.
- They give a new version's HEICs and AVIFs their old colours. A new bundle format would make them refuse the version, and so stop its rollout and the way back. `test_only_a_new_version_gets_new_colours_and_release_0_5_serves_both` holds the present behaviour.
- Its servers hold a version only roughly to its answers. Upgraded servers agree with each other from the start.

**No check can end these.**

| What | Why |
|---|---|
| A version with no known answers on one machine, or on two that are wrong alike | Nothing else in the fleet knows the right output. `deploy` records answers unless it is told not to. |
| A fault that the checksums miss answers until the next probe, and a row that is damaged on its way to a worker until a spot check | Only a second run of each query shows a fault in the middle of one. A checksum of the row would move the gap by one copy, to the runtime's own tensors. |
| `--backend-sampling`, `--tolerance` and `--trust-draws` let wrong answers leave | Each is off by default, and its whole purpose is to do without the comparison that would stop them. |
