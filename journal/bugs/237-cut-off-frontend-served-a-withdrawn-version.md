# 237. A frontend that was cut off served a withdrawn version

**How it showed.** It answered from a version after that version's rollback, and after its `undeploy`.

**The cause.** Servers kept a version for as long as it got jobs, on purpose.

**The fix.** A server lets a version go 2 s after the store has ended it, by a rollout, a rollback or an `undeploy`. The frontend then refuses, and a proxy moves on.
A store that is down or wiped ends nothing, so that fleet serves on. The cost is availability: a frontend that is cut off refuses after an ordinary rollout too, a query that
has reached no server in those 2 s is refused, and going back always loads the old version again. Servers that are cut off with the frontend are the matter of [journal 521](521-a-withdrawal-reaches-servers-that-are-cut-off.md).

**The test.** `test_a_frontend_that_is_cut_off_stops_serving_a_version_that_was_rolled_back` in `tests/test_withdrawals.py`. It fails on `8b21706`. A review's reproduction no longer shows the bug.
The server's unit test that an old version stays now asserts the opposite.

**The attack.** Eight rollouts and rollbacks and an `undeploy`, under load on three frontends, refused none of 15,329 valid queries. But a patient request whose server died after the rollout was lost, which journal 400 mends.
