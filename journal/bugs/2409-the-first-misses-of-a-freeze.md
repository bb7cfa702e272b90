# 2409. The first misses of a freeze counted as `slow_model`

**Found by** an independent test of the operator's tools ([2355](2355-frozen-servers-passed-for-a-slow-model.md)).

**Cause.** A quick model asks for a heartbeat about once in its whole deadline, and a policy that does not re-send watches none. So no heartbeat was owed when the first queries expired.

**Fix.** A server must speak within a quarter of a job's time, if the job is overdue by then. A refusal looks at that under every policy.

**Test.** `rows_that_frozen_servers_miss_are_not_put_down_to_a_quick_model` now counts all rows, under two policies, and also with servers that are alive.

**Cost.** Up to three more heartbeats for a job that is overdue, and none for others.
