# 628. A frontend that was often paused condemned a sound canary

**How it showed.** `test_a_flood_of_hopeless_requests_does_not_condemn_a_canary` failed now and then on a busy machine, and in 16 of 16 runs that shared four cores.

**The cause.** A [retrial](522-a-canarys-miss-gets-a-retrial.md) asks how long the old version takes, and counts the miss if that is unknown. A frontend throws away the time of any job during which it was paused,
so it never learned that of a slow model.

**The fix.** Until a version has been timed, a retrial goes by the median of the runs that servers have reported of it. That does not depend on the frontend's clock.

**The test.** That test has a new case, which pauses the frontend for 20 ms at a time. It failed in 16 of 16 runs without the fix, and passed in 16 of 16 with it, as did the case on four cores.

**The attack.** The fix at first went by the quickest run. On real servers whose times varied widely, one lucky run made 100 or 150 ms seem ample for a model that takes 500. A paused frontend then rolled a sound canary back in both runs, and one that was not paused promoted it. With the median, it was promoted in 6 of 6 runs. The test is `one_lucky_run_does_not_pass_for_a_versions_pace` in the core's `latency`.
