# 1084. Each row of a request had a fence of its own

**How it showed.** An independent check of the core found it. One request of 64 different harmful rows ended 16 of 16 real servers, though [543](543-the-largest-tenants-first-batch.md) keeps a request from one in eight.

**The cause.** A request's rows were known by their deadline, after it had been put on the core's clock. That reads the time afresh for each row, so no two agreed. The core's tests name their batches themselves, and passed.
The mend of [704](704-a-batchs-parity-takes-its-rows-lanes.md) goes by the same number, so it did nothing on real frontends either.

**The fix.** The number is a hash of the deadline as the request has it. The costs that those two entries state now apply.

**What is left.** A proxy that takes the request to a second frontend gets another fence there.

**The test.** `test_the_rows_of_one_request_never_reach_every_server` in `tests/test_trust.py`, on real processes, failed without the fix.

**The attack.** An independent check's 64 harmful rows left one server in eight, under a canary too. But a mirror's first row and a patient request's re-sends each still ended all ([1097](1097-a-mirrored-first-row-had-no-fence.md), [1098](1098-a-tenants-fence-moved-under-its-request.md)).
