# 5001. Patient queries were rebuilt at once

**Who found it.** Two independent tests of coded fleets at db498c4a.

**How it showed.** With no fault, queries that could wait for 15 s got reconstructions within a second: beside a canary, and under `coded` in requests with equal rows.

**The cause.** A reconstruction was held only while its query had a job or was in the backlog. A query can also wait for a timer, for an equal row's job, or for a re-send that it can afford. And until a version was timed, its guessed times left no query time to run again.

**The fix.** The rule no longer lists the ways to wait. A reconstruction is held while there is time for another job, and after that while an exact output is likely, be it of an equal row. A version that has not been timed goes by its first runs. The one exception is a query with under 250 ms to spare that had a smaller job because no lane would open in time.

**The tests.** `a_query_with_time_to_run_again_is_not_rebuilt` in `lab/sim/tests/canaries.rs` found queries rebuilt with up to 14.8 s left before the fix. `roles.rs` in the core has the equal rows.

**The cost.** A patient query that can have no further job now waits for most of its time before it is rebuilt.
