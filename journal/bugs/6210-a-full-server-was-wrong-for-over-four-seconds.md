# 6210. A full server was wrong for over four seconds

**How it showed.** An independent test of the changes for speed filled a server's cores with 16 clients, and began a fault in every worker that showed in every query and in no probe. Wrong answers were marked `exact` for up to 8.4 s, where 4 s are promised.

**The cause.** The bound rests on the workers' terms, and a term needed only a probe. A query was repeated only by the check that runs in idle time. That waits up to 6 s for a core, and the next is due up to 3 s after it ends. One core always had this hole. [Journal 6201](../6201-idle-time-was-not-free.md) opened it on more, by stopping such work while the cores are full.

**The fix.** A worker also repeats a query before each term, at the usual priority. That query is the load's first or at least 10 s old, so that a worker is not held to an answer from after its fault began. Checks and loads give way to jobs as before.

| That test, five trials at a time | Before | After |
|---|---|---|
| Two cores | Over 4 s in 4 of 10, at most 7.0 s | In none of 10, at most 1.8 s |
| One core | In 1 of 5, at most 4.7 s | In none of 10, at most 1.5 s |

We thought of two other ways, and built neither. A shorter wait for the check leaves under a second beside its period of 3 s, and each wait that runs out costs a worker. To repeat the query in place of the probe would be free, but nothing shows that a load's first answer was right.

**The cost.** One more inference for each worker every 3 s, and for each worker that is replaced. By arithmetic that is 0.7% of a full server of two cores for a model of 14 ms, and about 15% of a worker's time for one of 500 ms. Lite2 in floats on two full cores gave 114.8 answers a second before and 114.4 after, as means of four runs. The machine was crowded and runs ranged from 89 to 151, so that rules out only a large cost. The two inferences also share the 0.5 s that the bound allows, so a model that takes over 250 ms can add to the 4 s.

**What remains.** A load forgets its queries. If such a fault outlasts the reload, the probes pass and the server serves again, so only spot checks find it.

**The test.** `test_a_fault_that_no_probe_shows_is_found_while_checks_get_no_idle_time` in `tests/test_worker_probes.py`. Before the fix it failed four times in four, at 6.7 to 6.8 s. It then passed 40 times under load.
