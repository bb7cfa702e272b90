# 7001. A flood shut out a small tenant

**Found by** two independent tests at db498c4a, and then by simulating more seeds and kinds of flood.

**How it showed.** A small tenant with a longer `timeout` than the flood's had over 80% of its queries refused. In simulation it missed:

| Beside a flood | Before | After, at most |
|---|--:|--:|
| With a higher priority, both patient | 99.9% | 0 |
| At another frontend | 2% to 90% | 0 |
| Of jobs twenty times as long | 76% to 85% | 0.07% |
| Of quick jobs, its own model being slow | 65% | 0 |
| And a second flood | 4% to 43% | 0.06% |
| In the background, like itself | 33% | 0 |
| That has just begun | 0.5% | 0.02% |

**Cause.** All tenants shared one queue, in the order of priority and deadline. A small tenant had a short head start there, and only at a frontend that was refusing the flood.

**Fix.** [7000](../7000-whoever-holds-most-gives-way.md).

**Test.** `lab/sim/tests/tenants.rs`, which now plays over 20 mixes under two policies and 6 to 24 seeds. Six of its tests failed before. On real processes, both tests that found the bug had none of the small tenant's queries refused.

**Cost.** See 7000.

**Left.** A job on an accelerator or a backend cannot be stopped, so long ones there still hold every lane. Background work displaces nothing, so a flood of it at other frontends gets no less than its part of the lanes. A server of 0.6 lets no tenant pass. Until a new model's first jobs have ended, its servers cannot tell that they are long, and a small tenant misses for up to a second. With more frontends than lanes, a flood of long jobs looks small at each.
