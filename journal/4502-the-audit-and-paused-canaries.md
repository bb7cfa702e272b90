# 4502. The audit, now that trouble pauses a canary

## The problem
The audit deals a fault every 0.8 s, and loses a backend about every 10 s. Since [3200](3200-a-canary-is-judged-by-pausing-it.md), that pauses a sound canary again and again, and each pause waits for lost backends. Two things followed.

- **Most of the operator's stories were never played.** A judged rollout took 30 to 95 s, and the medium form's faults were over after two of nine stories. It would have passed with no mirror, move, `undeploy` of a version or damaged bundle under faults.
- **A rollout outlasted the audit's 90 s.** Ten that were left to run under a light load took 27 to 68 s. In [a rehearsal](4501-no-long-events.md) at full load, one was still going after 120 s and four pauses. That is what [the guide](../docs/rollouts.md#how-a-canary-is-judged) describes, since one pause may wait 300 s for backends.

## The change
| | Before | Now |
|---|---|---|
| The faults end | After so many queries and faults | Not before every story has been played too |
| A rollout that is left to run by itself | One, which had to end within 90 s under faults | The same with `--keep-if-worse`, which is never paused. A second one is judged. |
| A judged rollout that `status` has shown paused | 90 s under faults | If it outlasts those, only brief stalls go on, and it must end within 90 s more. The report counts these. |
| Any other rollout | 90 s | The same |

The third row allows more than before, because the documented design does. A judge that never decides still fails. An independent review found the second row as strict and the third forced, except that it would have excused a rollout that was stuck after its verdict. So the further wait is given only if the canary was still being judged in the last 30 s.

| Option | Why not |
|---|---|
| Bounding a rollout's pauses in the product | It would promote or condemn a canary with no evidence, in just the fleets that need it. |
| Not counting paused time | A judge that paused for ever would hang the audit. |
| `promote --force` after 90 s | The same judge would pass. |
