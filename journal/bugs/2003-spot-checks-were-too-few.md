# 2003. Spot checks were too few, and fell in step with the traffic

**Found by** a review of the design at 5ad347da. A server that was wrong beyond its own checks gave 214 to 1,209 wrong answers ([1200](../1200-fences-in-place-of-verdicts.md)).

**Cause.** Exactly every 1,000th job of all models was checked. Two models that took turns left one unchecked for good, and so did a fault on every second input. A check that a busy server dropped was not repeated.

**Fix.** Each version is checked after a random 30 to 70 of its own jobs. A fixed chance for each job would have the same mean, and no longest gap. A dropped check is sent again ten jobs later.

For a model of 5 ms or more a check has background priority, so a query stops it. If none has run for 1,000 jobs, one goes as a query does, which is the load that every check used to be. Those that yield are left out of the model's measured times.

**Tests.** The core's `spot_checks.rs`.

**Cost.** 2% more inferences and bytes to the servers, where it was 0.1%. Servers with no idle time are still checked once in 1,000 jobs.

## Two cases that no check can end

**A bit that flips inside one inference.** Its output is as plausible as a right one, and no other run shares the fault. Only a second run of that very query shows it, so each query would need one. That is 100% more capacity, and the fleet has 25%. The parity model cannot stand in, since it differs from sound outputs by far more than 1e-4. A fault on rare inputs is the same until one of them is checked.

**An input that the model fails on, whose server stalls.** A model can fail on any input, and only a run shows on which. When a reconstruction is due, no run of that input has ended, or there would be no need to rebuild. So the frontend sees the same events as for a good input, and any rule that refuses this one refuses every reconstruction. The answer is marked `reconstructed`, and `exact_only` rules it out.
