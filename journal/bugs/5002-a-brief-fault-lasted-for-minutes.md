# 5002. A brief fault lasted for minutes

**Who found it.** Independent tests of the core and of the known issues at db498c4a.

**How it showed.** Two seconds of delay left an idle fleet refusing 97% of uploads 90 s later. One second left a quiet frontend with no redundancy for 128 queries. Half a second of trouble kept a fleet's slower servers out of use for good.

**The cause.** Estimates changed only with new samples, and a bad estimate could keep those from coming. A delay passed for a full network, whose rate then refused every job that could have corrected it. A suspect was cleared only by a job as quick as the usual servers', which a slower server never gives.

**The fix.** Everything that makes a frontend or a proxy hold back now ages with the clock. [5010](../5010-what-a-frontend-forgets.md) goes through each estimate.

**The tests.** `lab/sim/tests/healing.rs` plays 200 random fleets with a fault and without, and compares them from 10 s after its end. Before the fix 13 were clearly worse, and together they missed 4,206 queries against 84. Now none is, and they missed 94 against 83. `gray.rs` has the slower server, `congestion.rs` the two ways in which a rate goes, and the audit has the drill `healing`.

**The cost.** A server that stays very slow is tried again every four seconds, and may then be late with one more job. It gets only jobs that would wait longer elsewhere. Over 24 workloads of `sim-random`, `auto` missed 0.83% before and after.
