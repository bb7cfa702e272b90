# 1640. Quarantine on reports, and never on silence

Strikes guessed which input had ended a server, and pens guessed which tenant. That took a hash of every input, and Kestrel's warm-up [refused 1,052 to 2,641 good inputs](1570-late-binding-and-kestrel-on-real-machines.md).
With models in worker processes a server says which job crashed, so the guessing is deleted. Under eight kinds of fault in simulation, with popular inputs, none is now quarantined. Kestrel was not run again for this entry.

| Choice | Taken | Why not the other |
|---|---|---|
| A backend's loss | It counts, but takes three. | Ignored, an input sent each second would crash three backends a second for ever. |
| Backends lost together | Different queries count once. One query's jobs each count. | Counting all would quarantine a popular input at any restart. Counting only jobs sent after the last report let a crashing input reach five backends. |
| The wait | A fixed minute. | Doubling needed a rule for outages, to free good inputs in time. A minute also lets only four through in five minutes. An innocent input now waits 60 s and not 10. |
| Sharing | Each frontend adds to the most that it has heard. | A sum needs a record of what was cleared. |
| A parity query that crashed | It is not sent again. | With a second try a harmful input cost five jobs. |

A task that ends before its jobs is kept until they do, so that a late report can still be hashed.

## What is worse
- **Hangs cost more jobs,** since nothing is known until the timeout. Sent each second, an input that hangs workers cost 4 at first and 8 more in five minutes, where the limit was 4 and 4. One that hangs backends, whose timeout is 5 s, cost 22 and 26.
- **Nothing keeps a burst of crashing inputs from every backend.** Copies no longer wait for each other, and no server is kept from a tenant.
- A canary's retrial may take a hanging input to the old version.

The drill `hang` found a bug: 30 jobs at first and 142 more, with no quarantine for 75 s. The frontend closed each link as stuck after 2 s, so the report never came. Keeping every link that speaks broke two tests of servers that forget a job.
A server now says whether it holds a job of ours.

## The split of `Tasks`
It had 25 fields and has 13. Spot checks, rechecks, checks of reconstructions, pauses and quarantine have their own state, and `servers` no longer imports anything above it. The split saved no lines.
