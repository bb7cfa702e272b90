# What gave out first was a lock in the benchmark

**Problem.** One machine stopped coping with a larger share of Kestrel at about 80% of its CPU, and we had written
that CPU gives out first. [Entry 48](048-fewer-wake-ups.md) spent its effort on that.

## How we knew better
Two runs did not fit together. An eighth of Kestrel on eight cores, nearly all busy, missed 0.001%. But 40% of it on 32 cores missed 1.07%,
with a fifth of the machine idle and nothing stolen. And 96% of those misses were refusals, made in time: the frontends
were well, so it was the servers that were late. That looks like a queue for something shared, not a lack of cores.

Servers shared only one thing. To count `work` through a SIGKILL, each appends a byte for each inference to a file in memory,
and `tailcut bench` gave them all the same file. Appending takes the file's lock. We infer that a server which lost its core while it
held the lock, or while it was first in line, stalled all the rest: the one kind of fault that parity cannot cover.
The lock was in our first profile, at 0.07%. A profile of CPU time does not show waiting.

## The fix
Each server has its own file (`c942a36`). Nothing in a node changed. Missed, in %:

| | one file (`f95f7dc`) | a file each |
|---|--:|--:|
| A third of Kestrel for 30 s, 32 EPYC cores 86% busy, alternately | 4.34, 3.67, 5.86 | **0.0014, 0.0018, 0.0013** |
| 40% on 32 Xeon cores, one seed | 1.07 | 0.0010 |
| 45%, the same seed | 10.2 | 0.018 |

CPU time for a query did not change. This is a gain in what we can measure, not in what tailcut does:
outside a benchmark a server writes no such file.

## What it casts doubt on
Every `tailcut bench` figure from before had the lock, under every policy. With 30 servers and cores to spare it can
have cost little, as those runs are close to the simulator. It may be part of why hosts that steal CPU hurt so much, on one machine and
at full size, where a rack's 25 servers shared a file. We have not repeated those runs.
