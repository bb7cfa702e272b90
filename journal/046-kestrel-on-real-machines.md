# Kestrel on real machines: the design held, and the neighbours did not

[Entry 67](067-kestrel-at-release-0.1.md) has all the figures.

## What we feared

Pulses. They are 1.1 of a query's 3.6 messages, and on this network every packet costs a trip through a tunnel in user space. We
expected to have to cut them, or the subsets, before Kestrel would fit. So we began with four machines at Kestrel's load for each.

## What we found

The first run, with no faults, missed 14%. `plain`, which has no pulses, missed 11%, so it was not those. The frontends' machines were losing a
third of their CPU time to their hosts. To tell our load from their luck we swapped the roles, and the loss stayed with the machines:
a bare busy loop lost up to 28% there, and under 1% on the others. One that had been quiet for ten minutes then turned too.

A quiet 4-core machine carried its share at 30-50% busy and missed nothing, and twice its share at 71% busy missed 0.04%. The design needed no
change. But since then every record says how much was `stolen`, and which host's queries missed.

## The layout

| Frontends on | |
|---|---|
| 30 machines of 4 cores | The plan. Any noisy one would sink a run. |
| **15 of 8 cores** | The same cores, and half as many chances of that. |

We ran only the second at full size. We took spare machines too, to choose the quiet ones, and then all were quiet: luck, as four of our
first ten had not been. Half the cores idle is what a tail costs here; we did not look for the fewest that would do.

## What is left

The simulator forecast 0.001% missed, and the best runs had 0.0025%. It was within 0.7 ms on p99.9, and within a tenth on `plain`.
It was twice too kind to `resend`; we suspect that its early warnings suffer most from a network whose delays have a longer tail than the simulator's.

The worst run, 0.021%, was one machine's network slowing to 40 ms for a quarter of a second. Parity cannot cover that, as it takes
the same path. Only a client that tries another frontend could, and with 32 of its 60 ms needed for inference, it has no time to learn that it should.
So the aim of 0.01% was met in four runs of six, and on these machines that is decided by the floor, which was 0.004% and 0.010%.

We were wrong about partitions, in a good way. We expected frontends left with a tenth of the servers to refuse nearly everything. They
reached along the ring for stand-ins, and after five seconds they missed next to nothing.

## The code or the machines?

Later code missed 20 times as much on other machines, so we ran `556d048` and the final `f95f7dc` in turns on a third set, which turned noisy after we had picked its quietest.
The old code missed 0.05% to 0.54% there and the final 0.11% to 0.25%, each winning two pairs of four, and a run with no faults missed 0.35%.
So the machines are enough to explain the rise, but such noise would hide a small regression, and `f95f7dc` has not met the target at full size (`f65ff14`, with the same path for a query, did in three runs of three).
All of these runs had [a lock in the benchmark](063-a-lock-in-the-benchmark.md).
