# 2234. A live query passes a patient batch

**Found by** the checks of entry 2151. On accelerators and backends, and with quick models, a large batch with a long timeout got nearly all live queries refused.

**Cause.** There, jobs wait in the servers' queues, which took no notice of deadlines.

**Fix.** A job that would be turned away goes ahead of the first that has twice its time left, and 250 ms. Entry 2151 feared that a passed job would become overdue. It does not, since the server hands it back when its patience ends, and the last server that it tries keeps it.

That alone changes nothing, because a frontend refuses a query that no reported queue leaves time for. So from wire version 6 a server also reports the wait for a job that passes, and how little time it must have. A lower priority for patient queries would need a threshold, which fails a live query of 2 s beside a batch of 60 s.

**What failed.** At first a job passed only an unbroken run of patient ones at the queue's end. One job near its deadline then blocked all, and a fifth of live queries were still refused on batching devices.

**Measured** on real processes with injected delays, one run each. Batches of 512 or 1,024 rows came at another frontend than the live queries, and then at the same.

| Servers | Live queries refused before | After |
|---|---|---|
| Two of two lanes, 25 ms | 243 of 248 | 0 of 341 |
| Twelve of one lane, 50 ms | 496 of 518 | 0 of 718 |
| Two of one lane, 2 ms | 205 of 257 | 0 of 395 |
| Two with batches of four, 25 ms | 562 of 570 | 48 of 817 |

**Tests.** `a_job_that_cannot_wait_passes_…` for the server, and `a_live_query_is_sent_past_a_patient_batch_…` for the frontend. The latter was an expected failure, and no longer asks that the queues stay short.

**Cost.** The batches took 30% to 60% longer, since the live queries now ran too. A passed row may be sent up to ten times. A report has 16 more bytes while patient jobs are queued, and a full queue can grow by an eighth.
