# 3720. A worker serves only after a probe

**The problem.** A fault in one worker gave a wrong answer 17 s later, where 4 are promised ([2902](bugs/2902-a-wrong-worker-was-found-late.md)).

**Wrong guess.** That the probe was starved on a full machine. With eight busy loops on four cores, nine trials with a flipped bit gave their last wrong answer within 2.9 s.
But two of them gave none in 25 s, and one gave its first after 1.3 s. Those workers were wrong, and had no job.

**The cause.** A worker's term began at its own first job. The pool takes the worker that worked last, so on a quiet server the others wait with no term, and nothing probes them.
When two queries overlap, or one comes during the busy worker's probe, a waiting worker serves for a whole term, however long ago its fault arose. A crowded machine only makes such overlaps likelier.
A new test puts a fault in two waiting workers, sends single queries for 4 s and then a burst. It got wrong answers in both runs on the old code.

Reading found two more holes. A forked replacement served unprobed, with any fault of its loader's, which a second test shows. And only a timer took an idle worker out at the end of its term, so a late timer let it take another job.

**The rule.** A worker takes a job only within 3 to 3.7 s of the start of a probe that it passed. The pool checks that as it hands the job over, so no thread's delay can break it. A replacement has passed none.
There is one exception: if a worker's whole term has passed with no job for the version, the next job begins a new one. So wrong answers end within 4 s of the fault, or of the first query after a rest.

| Option | Why not |
|---|---|
| No exception, and probe at rest too | One inference for each worker every 3 s for ever: 1.7% of every core for each idle model of 50 ms |
| No exception, and probe before the first query after a rest | That query takes twice as long, so a model of over 30 ms would always miss 60 ms when it is seldom used |
| Probe only the workers in use, and the others when they are needed | The same wait, in a burst or when another server fails, which is when the deadline is hardest |
| Fork afresh in place of a probe | A first run takes thousands of page faults, and says nothing of the loader |

**The deadline at peak.** Workers are probed up to 0.4 s before their terms end, one at a time, while the spare stands in. So a lane waits only if probes fall behind. Before, two terms that ended together made a lane wait.
The mean time between probes is as it was, about 2.9 s. A probe of over 0.5 s counts from 0.5 s before its end, or a slow model would do nothing but probes. The bound is then longer by the rest of the probe.

**Cost.** A version with any traffic now pays for all of its workers' probes, as a full server always did: by arithmetic, 0.25% of the cores for a model of 7 ms, and 1.7% for one of 50 ms. That adds up on a server with many lightly used models.
A replacement joins the pool one inference later, but is then warm.
