# 2402. A patient batch got live queries refused on devices that batch

**Found by** the measurements of [2234](2234-a-live-query-passes-a-patient-batch.md). We traced it by logging each job of two frontends and two servers on a simulated clock.

**Causes and fixes.**

1. After 2 s of full servers, a query takes only a queue that costs it nothing. The wait for the running batch was often longer. But here only the patient rows fill the servers, so a query that passes them may now wait as in a burst. Any query may wait for the running batch if that is within its slack, since a frontend learns late that the rows are done.
2. The frontend knew of its own rows at once, but learnt that they could be passed only from the next report. It now assumes so.
3. Where it had lost track of the batches it expected no wait, and the job came back for want of patience. It now goes by the report.
4. A spot check that was about to expire far back in the queue kept every query behind it. Checks no longer do.
5. A server estimated each job's wait in time that grew as the square of its queue, so it stood still while a large batch came in. That is linear now.

**Measured** on real processes: two servers with batches of four and a delay of 25 ms, 1,024 patient rows, and 50 live queries a second with 100 ms. Three runs missed 10, 16 and 39 live queries of about 270 each. With the first four fixes they missed 6, 7 and 13, mostly in the first half second. With all five they missed none.

**Tests.** `a_patient_batch_gets_no_live_query_refused_on_devices_that_batch` and `it_passes_them_though_a_check_behind_them_is_about_to_expire`.

**Cost.** A server of release 0.4 may get a row that it turns away, where the frontend would have refused it itself.
