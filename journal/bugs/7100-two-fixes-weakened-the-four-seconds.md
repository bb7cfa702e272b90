# 7100. Two fixes weakened the bound of four seconds

**Found by** a review of what [6210](6210-a-full-server-was-wrong-for-over-four-seconds.md) and [6212](6212-workers-repeated-a-slow-query.md) had left.

**How it showed.** A full server whose queries all took 150 ms more than its probes gave wrong answers for 7.9 s. By reading, the bound also grew for models of over 250 ms, where release 0.6 allowed 500 ms.

**Cause.** Workers judged a query by the probes' time, so if all queries were slower they repeated none. A model that may loop got no sample even for its checks. And a term allowed half a second for what had become two inferences. A worker that came from a check had its term without repeating the workers' query at all.

**Fix.** One rule: a worker has a term only from one function, which repeats a usual query and then a probe, and the term counts from the start of both, for up to a second. What is usual goes by the other queries. A kept query is dropped if four more of the later ones were over four times as quick than were not, and it replaces an older one only after 10 s and as many votes for it. One that costs a worker its life is forgotten, which is what 6212 needed. The query comes first, so a fault that a probe shows is never found later than in 0.6.

| Not chosen | Why |
|---|---|
| Repeat the quickest query | It may be one that skips most of the model, as the probes do. |
| Repeat any query of up to 500 ms | One such outlier would stall the workers of a model of 1 ms for 10 to 20 s. |
| Let a proven query stand in for the probe | One inference a term, but a fault that spares that one query would go unseen for 20 s. |

**Test.** `test_a_fault_that_no_probe_shows_is_found_while_checks_get_no_idle_time` with slow queries failed twice in two runs, at 7.8 and 7.9 s. `two_inferences_of_half_a_second_do_not_put_off_the_end_of_a_term` and the tests of `samples.rs` cover the rest.

**Cost.** By arithmetic, a worker of a 500 ms model spends 34% of its time on these two inferences, where it spent 29%. Nothing changes up to 250 ms, but for one uncontended lock on each answer. Where a check's worker joins the pool, as with several threads or a model of under 1 ms, each check takes two more inferences. ResNet-18 on a full server of two lanes took 31.1, 32.3 and 31.2 ms of CPU for each answer before, and 27.4, 30.5 and 30.2 ms after, run alternately. The machine was crowded and the builds differ in other fixes too, so that rules out only a large cost.

**Left.** If a load's first query is an outlier and a fault begins before the first usual one, that one's answer is taken as right.
