# 5504. A job on several lanes shut others out

**Found by** an independent test of the core at `bcf0bbb2`, on one server of three lanes. All three came with [jobs that share lanes](../4100-one-job-on-several-lanes.md), and were never released.

| How it showed | Cause | Fix | Afterwards |
|---|---|---|---|
| A slow model that needed a sixth of the server got 30% of a quick model's queries refused. | Its jobs held every lane. | Beside a model that is four times as quick, a job only borrows the last lane. | 1.8% |
| One frozen worker had all of another model's queries refused for 9 s. | Only CPU time ended a job's hold on its lanes, and a frozen worker has none. | A job that has taken four times its usual time, by the clock, holds one lane. | 0 of 164 |
| Beside background queries, 10 of 14 live photos were refused at once. | The frontend took the model's time from the last query's width. | It asks for the time on the lanes that this request's deadline would get. Shedding and tenants' shares do too. | 0 of 14 |

**What we got wrong.** Leaving the lane took the first case only to 19%. The server still reported when a job as wide as the last could start, so frontends saw no room. Without that it was 4.9%, and telling the job's own frontend of the free lane made it 1.8%. Each figure is one run on a crowded machine. We did not trace the rest. The first slow job is wide in any case, since the server has not timed it.

In the third case only 4 of the 14 photos were then answered, against 13 without the background work. The rest were late in decoding, on cores that the frontend shared with the server.

**Tests.** `a_wide_job_only_borrows_the_last_lane_while_a_much_quicker_model_has_queries`, `a_wide_job_that_is_stuck_holds_one_lane` and `a_patient_query_does_not_make_the_model_seem_slower_to_hasty_ones`.

**Cost.** A slow job loses a lane whenever a quick one runs. It missed 2 to 4 of its 16 deadlines in these runs.
