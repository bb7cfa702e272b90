# 1020. A test of rollouts failed once

**How it showed.** In one full run of the tests on `bd64b38`, `test_both_versions_are_protected_during_a_rollout` had two of a batch's four rows refused as `deadline`. The policy was `parm`, and one of five servers was frozen. No answer was wrong.

**The cause.** It is not known. The test then passed some 500 times on crowded cores. Perhaps the frontend had not yet heard that every server had the new version, and so put two rows on the frozen one.

**The fix.** **None yet.** The test is unchanged.

**The test.** That one. We could not make it fail again, so it is not marked as expected to fail.
