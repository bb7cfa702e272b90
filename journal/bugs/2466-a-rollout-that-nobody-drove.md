# 2466. A rollout that nobody drove went unseen

**Found by** an independent test of a secured fleet at e63038ca. [2262](2262-the-standby-left-too-soon.md) had admitted the case of a machine that stops.

**How it showed.** After the admin token was replaced, a canary of 10 s kept its 10% for good, and `status --check` passed. A command in the foreground waited without end.

**Cause.** Only a process with the token can take a step, and nothing noticed that none was left.

**Fix.**

- A frontend stops giving traffic to a timed canary once any driver would have ended it: after its hold and its `--load-timeout-s`, which is 310 s by default. The next step brings it back.
- The first frontends already work out each step, and are refused. If one stays due for 15 s, they report that, and `status --check` fails.
- A command whose token is refused fails, and says what to run.

We did not give the driver a lease. The chart's Job ends with its standby, so a canary that it holds on purpose would have lost its traffic, and release 0.4's commands would hold none.

**Tests.** `a_canary_that_nobody_ends_loses_its_traffic_unless_it_is_held` and `test_a_rollout_whose_token_is_replaced_says_so_and_can_be_carried_on`.

**Cost.** A timed canary also pauses in an outage of the store that lasts as long. Nothing is added to a query's path.

**What cannot be mended.** The rollout still ends only when a command runs. Its outcome must be stored where a node that starts later can trust it. etcd has no right to write a key only once, so a key that could store the outcome could change it later, and with it the version.
