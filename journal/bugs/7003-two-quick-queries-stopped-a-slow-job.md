# 7003. Two quick queries stopped a slow job

**Found by** an independent test of the scheduler at db498c4a.

**How it showed.** On a server of two lanes, a model that needed a few percent of them had most of a slow model's queries refused.

**Cause.** A query waited a third of its own length before it stopped a job that yields. For a quick model that is microseconds, so any two that overlapped threw a long job away.

**Fix.** It waits for an eighth of the length of the job that it would stop, if that is longer, and still for at most a quarter of its own time. Jobs that can all run in turn by then need only one lane.

**Test.** `lab/sim/tests/neighbours.rs`. On two lanes the slow model missed 21% to 43% before, and at most 0.2% after. The quick one missed at most 0.03% before, and none after. On real processes, with a stand-in model of 99 ms and cores that other work overloaded, the slow model still had 8% refused, in one run.

**Cost.** A quick query may wait for up to a quarter of its time behind another, where it would have stopped a job.

**Left.** On two servers of one lane each, the slow model misses 3% to 6%, as it did before. The change above did not help there. A trace shows that about a sixth of the jobs that are stopped have run for over 10 ms, though a quick query comes every few milliseconds, and that the refused queries have waited for 700 ms or more. So quick queries seem to go to the wrong server at times. We did not find why. It has an expected failure.
