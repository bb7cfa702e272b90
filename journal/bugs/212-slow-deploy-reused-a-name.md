# 212. A slow `deploy` reused a retired name

**How it showed.** While one `deploy` uploaded, its version's name was deployed and undeployed. It then gave that name to other weights.

**The cause.** The retired names were read before the upload, and were no condition of the write.

**The fix.** They are read again for the write, which holds only if they are unchanged ([journal 203](203-undeploy-took-another-version.md)).

**The test.** `test_a_slow_deploy_cannot_take_a_name_that_came_and_went` in `tests/test_commands.py`. It fails on `8b21706`. A review's reproduction no longer shows the bug.

**The attack.** On real processes, 50 rounds raced two sets of weights for one name beside `undeploy`, on a folder and on etcd. No name was confirmed for both.
