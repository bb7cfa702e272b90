# 7601. `deploy` tried again for ever

**Found by** an independent test of the fix of 7223.

**How it showed.** 0.5 had deployed a version. After `undeploy` and `deploy --no-known-answers`, a plain `deploy` never ended, and printed nothing.

**Cause.** The search for known answers and the write read the record in two ways, so each try seemed overtaken by another command. The tries had no bound.

**Fix.** Both read it in one way since `39fc61fb`. The fourth try that is overtaken now fails, and says why.

**Test.** `test_a_deploy_ends_though_only_the_metadata_names_the_known_answers`. The bound has none, as no known trigger reaches it.

**Cost.** None.

**Also.** That fix had written its tests over `tests/test_kept_answers.py`. The three that were lost are back, and the new ones are in `tests/test_unseen_answers.py`.
