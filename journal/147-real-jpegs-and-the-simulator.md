# Release 0.3 on real JPEGs, in the simulator, and beside older commits

These are the figures that [146](146-the-final-figures.md) left out. No run had a violation.

## `uploads`: missed
It was to miss 0.03%, and a third of what `resend` does. EfficientNet-Lite2 really runs on 20 one-core servers of a quiet 32-core Xeon, at `f7448d4`, and 2,000 photos repeat.
Runs were in turns ([rows](data/147-uploads.jsonl)).

| | seed | `auto`, missed % | good % | rebuilt % | `resend`, missed % |
|---|--:|--:|--:|--:|--:|
| 45 ms, 819 a second, 50 s: 82% to 90% busy | 14732 | 0.37 | 99.47 | 3.1 | 10.5 |
| | 14733 | 8.8 | 90.81 | 3.9 | 8.7 |
| | 14734 | 8.0 | 91.76 | 3.6 | 12.2 |
| 50 ms, 737 a second, 45 s: 75% to 83% busy | 14735 | 0.32 | 99.53 | 2.8 | 0.35 |
| | 14736 | 0.37 | 99.58 | 1.0 | 3.5 |
| | 14737 | 0.20 | 99.69 | 2.1 | 1.2 |

We scaled the first series from an 8 s trial, in which a query took 19.5 ms of a server's CPU. In most runs it then took 21 to 22, so the deadline was about 2.1 times the model and the servers too busy.
We scaled the second from those runs, after seeing them. It is the one that the workload's header asks for.

**By the medians `auto` misses 0.32%, which is 0.27 of `resend`'s and ten times the limit.** Of its 295 misses in the second series:
- 140 were for want of room, or in a server's queue. The same inference varies by a tenth from run to run and within one, and a smaller job saves only half. Past about 85% busy the 5% run out, and `auto` is then little better than `resend`.
- 132 were `socket` and `decoding`, and `resend` has more of those. They alone are four times the limit. We suspect the few largest photos, and did not trace them.
- 8 were stalled servers, against 60 under `resend`.

A 203 kB row still costs 266 to 297 kB a query. The plan still does not see one-core servers slow each other, though `auto` adds only 1% to 5% of work here.

## Random workloads: missed
Simulated, on fresh seeds, 120 each from 50000 (at `5812ef3`), 51000 and 52000 (at `f4f3208`). `auto` lost 8, 2 and 8, and won 4, 12 and 14. That is 6 in 120, where the limit was 3 and release 0.2 lost 7.

We read the first eight. Two are servers that run batches, where `auto` acts as `resend` and `coded` would have won. In three, some inferences are slow and parity costs more than a copy. On the two that we worked through, `auto`'s budget covers about half of
the queries, and `hedge` has no such bound. Two are servers over 75% busy with no quick smaller job, where redundancy probably crowds out queries, and the last we cannot place. [142](142-a-smaller-core.md#two-figures-that-are-missed) has what was tried.

## Kestrel, simulated
Seeds 14701 to 14703, at `f4f3208` ([rows](data/147-full-size-simulated.jsonl)). `kestrel-busy` misses 0.0004% (0.0002 to 0.0006), which meets its 0.001%.
Over seeds 14721 to 14750, `night` misses 26 queries and `replicate` 19, of 641,000. That is within chance, and so is the difference on real processes.

## Beside older commits
`slice` for 30 s on 12 cores of the Xeon, while other work ran on the rest. The four took turns on seeds 14741 to 14743 ([rows](data/147-releases.jsonl)).

| | missed % | good % | rebuilt % | CPU us a query in frontends and servers |
|---|---|--:|--:|---|
| `f8a2ef6`, an early commit | 0.011, 0.0014, 0.0028 | 99.92 | 0.40 | 304, 383, 295 |
| `bc3ff6e`, release 0.1 | 0, 0, 0 | 99.993 | 0.22 | 406, 405, 396 |
| `b62e2ee`, release 0.2 | 0.0028, 0.0007, 0.0021 | 99.992 | 0.24 | 460, 485, 427 |
| `f4f3208` | 0, 0, 0 | 99.995 | 0.13 | 437, 462, 430 |

**A query takes 8% more CPU than in release 0.1,** where the limit was no more. [142](142-a-smaller-core.md#two-figures-that-are-missed) found no one place to blame.

## The size of the code
Lines under `src/`, at `b62e2ee` and now.

| | with the unit tests that live there | without |
|---|--:|--:|
| The core | 8,971 to 8,729 | 8,478 to 8,132 |
| All of `crates/` | 33,155 to 33,390 | 31,855 to 31,761 |

The core was to be clearly smaller, and is 3% smaller. `crates/` is level. What went, the quarantine above all, paid for strikes, smaller jobs, causes, shedding and the self-checks, and no more.
