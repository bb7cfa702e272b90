# 7223. `deploy` replaced known answers that it had not seen

**Found by** an independent test of the operator's tools at `ed0c19fc`.

**How it showed.** A serving version lost its `--compute-as`, and its scores moved by 1.5e-3. It took the same `deploy` after a wipe of etcd, or a slower one that had begun first.

**Cause.** Whether to record answers was decided once, before etcd had its orders back and before the model ran. The write did not depend on that reading.

**Fix.** It replaces only the answers that it saw. Otherwise it decides afresh.

**Test.** `test_they_outlast_a_wipe_of_etcd_and_the_same_deploy` and `test_a_slower_deploy_of_the_same_version_keeps_them`.

**Cost.** One recording is wasted in those cases.
