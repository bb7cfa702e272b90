# Lessons

The journal taught each of these more than once.

## Design
- **Look for the one rule that a heap of bugs breaks.** Hundreds of fixes, each with its own rule, still left lost orders and wrong answers. Those ended with three rules: [a second copy of every order](3000-orders-in-the-bundle-store.md), [the same code on every server](4150-the-same-code-on-every-server.md), and [a penalty for a suspect input that is harmless if it is innocent](3160-a-suspect-input-runs-on-the-cpu.md).
- **Run an experiment in place of inferring a cause.** Ever more statistics could not tell whether a canary was harming the fleet. [Pausing it](3200-a-canary-is-judged-by-pausing-it.md) answered that directly.
- **Do not design on loopback, where round trips and bytes are free.** [Reserving a lane for each job](1440-late-binding.md) won there, and [left lanes idle](2900-where-the-lanes-time-goes.md) on a real network. Decoding photos at the frontend won there, and [lost](3800-files-to-lanes.md) once bytes had a price.
- **On CPUs, a quicker model for the one late query mostly beats an erasure code.** Groups pay only where the parity model is cheap beside the model ([72](072-one-rule-for-redundancy.md), [141](141-a-smaller-job-in-its-place.md)).
- **Make a parity model from [the model's own weights](105-the-models-own-weights.md).** That is far better than training one from scratch. But its speed comes from int8, so a model that is already in int8 [leaves it little to save](4252-parity-for-a-model-in-int8.md).
- **Trials cannot prove that two programs give the same bits.** Operators that had passed thousands of random cases [differed on one shape](3980-an-independent-check-of-0.6.md). Run the same code instead.

## Measuring
- **Count what clients miss,** from when each query was due ([1](001-the-main-job.md)). A refusal must never improve a percentile.
- **On shared machines, the neighbours decide a run.** Report the CPU time that each machine lost, alternate the builds, and do not rank two policies on one pair of runs ([3970](3970-twelve-machines.md)).
- **The bottleneck moves outwards.** It was the servers' idle lanes, then the frontends' machines, then [the callers' own machines](4401-where-the-time-goes.md), and at last the network between them all. A sixth of the fleet, with the same load on each machine, [did not show that](4700-all-of-kestrel.md).
- **A simulator is kind about whatever it leaves out.** Ours runs the real core, and still expected [a hundredth of the real misses](3833-faults-on-a-real-model.md). Use it to find a design, and judge that on real processes.
- **Measure a change where it should hurt.** Forcing TCP's Reno helped on a clean, busy link, and [collapsed when 1% of packets were lost](3801-congestion-control.md).

## Testing
- **Whoever wrote the code cannot check it.** Nearly every independent check found wrong answers or lost data that the author's tests had passed.
- **Test features together.** Each passed alone, and the bugs were in pairs of them, such as a rollout during a restore, or an album in the audit log.
- **A checker should trust only what clients saw** ([9](009-a-checker-that-trusts-only-clients.md)), and needs planted faults to show that it can fail.
