# Settings that are still lost with an old disk

**Found by** an independent test of lost orders at 3b20e4b2. In each case etcd returned with an old disk. The causes are from reading.

| How it showed | Cause |
|---|---|
| A lost `configure --before-deploy` that changed or cleared earlier settings was dropped by the first deploy, which exited with 0. | The check of 2648 sees only settings that the store lacks altogether. |
| A rollback that made up for lost orders replaced a later setting with the lost one. | It writes back the whole record that the nodes kept. |
| After a canary, its rollback and a `configure` were all lost, the `configure` alone did not settle the loss. | Since 2644 the canary's outcome must be given again too. That leads to the case above. |

**Not fixed,** and no fix was tried.

**Test.** `test_a_first_deploy_does_not_bring_back_a_setting_whose_clearing_was_lost` is an expected failure. The other cases have none.
