# 2151. Patient queries wait at the frontend

**How it showed.** An independent test of the core at 5ad347da sent 256 patient rows to a new frontend, and 95% of all live queries were refused for 4 s.
Another, at f4720318, found two more. Beside such a batch on twelve accelerators, other frontends refused queries that had 30 s left. And a frontend that had not timed a version refused waiting rows at 59% of their time.

**The causes.** Servers' queues take no notice of deadlines, and only timed, slow models on CPUs kept out of them. A query took a long queue only at its last server, which it never reached where there were more than its ten tries. A task kept the guess with which it began, though the model had since been timed.

**The fix.** An untimed version on CPUs binds late. The tenth try takes any queue that leaves it time. A waiting task's guess is replaced by what has been measured.

**What failed.** For accelerators, backends and quick models we tried that a query with 250 ms to spare joins no queue of over 5 ms. An independent test found that worse than the bug. A quick model's batch paid a round trip for each row, and took 3 to 15 times as long on a slow network. Hasty queries that kept a short queue everywhere starved patient ones. So it is taken back, and there a patient batch can still shut live queries out, unless it is sent as background work.

We did not order servers' queues by deadline: a job that is passed becomes overdue at its frontend, which would then suspect a sound server. Nor did we bind every patient query late, since a device's batches would then start nearly empty.

**The cost.** Until a version has 16 timed answers, a quick model has one job in each lane at most. A query that waits at the frontend gets no parity.

**The tests.** In `crates/core/tests/frontend/waiting.rs`: `a_batch_for_a_version_…`, `a_patient_query_takes_a_place_…` and `rows_that_came_before_…`. `known_issue_a_patient_batch_leaves_…` is expected to fail.
