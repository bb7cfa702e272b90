# 5104. Commands dropped a version's arithmetic

**Found by** independent tests of the operator's tools and of models at db498c4a. Deploying a bundle again while no server had it moved its scores. `deploy --compute-as` was dropped without a word for a loaded version, or beside `--no-known-answers`. `record-answers MODEL` forgot it.

**Cause.** `deploy` took "no server reports it" for "it is not in use", and the flag was stored nowhere.

**Fix.** `deploy` keeps stored answers. It replaces them only if they are lost, with a warning, or if a server calls them faulty and none has loaded the version. The answers hold the flag, `record-answers` keeps it, and `--compute-as servers` drops it. For 0.6's answers it is read from their processor. `deploy` refuses a flag that it would not apply.

**Tests.** The first three of `test_kept_arithmetic.py`. Both scripts pass.

**Cost.** A version that 0.6 recorded for a fleet of plain AVX2 is taken to have asked for that, until `--compute-as servers`. `status` says so once newer servers run it.
