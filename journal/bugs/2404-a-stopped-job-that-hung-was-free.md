# 2404. A hanging input cost many workers as background work

**Found by** an independent test of the core ([2353](2353-a-hanging-job-was-stopped-and-sent-without-end.md)).

**Cause.** A job that a query stopped was reported as cancelled at once. If its worker then did not stop, it was ended, and nobody was told. Beside frequent queries the job never ran long enough to overrun.

**Fix.** Its lane is still freed at once, but the report waits for the worker. One that has not stopped within half a run is replaced as before, and then goes on in idle time. If it ends, the job was cancelled. If it computes for four runs, it has overrun, which counts among the query's three jobs.

To count every worker that is slow to stop would have been simpler. But a sound model of one long operator would then have its third job run at a query's priority.

**Test.** `test_a_hanging_input_costs_four_workers_at_most_as_background_work`.

**Cost.** A stopped job is sent again one operator later. Until then its lane takes no other work that yields, and its worker keeps its memory.
