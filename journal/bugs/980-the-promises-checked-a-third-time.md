# 980. The promises, checked a third time

An independent review ran each check once on a release build of `ee4d70b`, with fresh seeds, on a machine with 32 cores. No check was changed or run again.
[The numbered list](../../audit/numbered.md) has each promise's result. **No answer was wrong, but `undeploy` gave traffic to the wrong version, and refusals still come late under heavy load.**

## The audit

It had the seed 22709, and all the cores for fourteen minutes. **It failed,** on one bug that was not known.

| | |
|---|--:|
| Queries, and photos on top | 15,437,257 and 138,696 |
| Faults, not counting stalls | 520 |
| Deployments confirmed, none lost | 20 |
| Exact rows, none wrong | 12,489,960 |
| Reconstructions computed again, all matching | 416,495 |
| Multiple losses, none guessed | 92,096 |
| Answered twice, unmarked, stale, or across versions or tenants | 0 |
| Requests timed to 5 ms, of 1,604,685 | 1,516,260 |
| ... too late | 0 |
| ... late by less than 5 ms | 11,493 |
| ... excused by a freeze | 1,950 |
| ... excused by a wait for a core or a pause | 98 |

**`undeploy --force` gave version 11's traffic to version 9, though 10 had served before it** (P62). The first try began a rollout to 10. That was rightly rolled back, since the audit had just made a backend cross its answers.
The second try went to 9, and exited with 0. By the code, the command knew the earlier version only from the last rollout's outcome, and a rollback replaced that.
It then took the last by name, and as text 9 comes after 10. [Journal 983](983-undeploy-forgot-who-served-before.md) has the mend, which came after these runs, as did [the last mend of verdicts](906-lost-verdicts-drained-a-fleet.md).

The audit had not expected 9, so it also counted 1,263 of its answers as `withdrawn` (P55), and 478 as `catches up` (P11). Version 9 answered for just over a second before the audit's next `status` showed it, and those answers were truly marked.

This is the first full run with no response that was too late, where [the last](740-the-promises-checked-again.md#the-audit) had 13. One run cannot show that they are gone.

We also read the record for what the audit does not judge. Only the harmful input was called `model_failed`, no node panicked, and only the six servers with a backend ever took a model out of service.
In 45 requests a good input was `quarantined`, while several servers were being killed or cut off. The guides allow that.

## The outside checker

It had the seed 63564, and ten cores. **It failed on P17, and once on P18.** Of 691,155 requests none was dropped, answered twice or answered wrongly, and no withdrawn version answered.
Four answers were late, and all were excused, three because their door was frozen as it wrote them. Of 319,225 refusals, 48,780 came late.

| Scene | Late refusals | The latest of them | [On `7bd8e75`](740-the-promises-checked-again.md) | On `f63139a` |
|---|--:|--:|--:|--:|
| Overload over HTTP | 21,919 | 1.8 s | 21,142 | 22,165 |
| A frontend that wakes | 18,693 | 183 ms | 8,683 | 12,415 |
| A flood of photos | 8,168 | 0.68 s | 7,637 | 0 |
| Compressed bodies | 0 | | 9 | 0 |

The three that are left ask for [as much CPU as there is, or more](806-late-refusals-stayed-late.md#what-is-beyond-the-cpu). **The waking frontend did worse than in any listed run,** and refused requests with a `timeout` of 60 ms late too.
Its freezes are drawn from the seed, and 806 saw 15,000 to 17,000 on this machine before its changes and after, so we cannot say that the code got worse.

**One call on a saturated gRPC connection was refused as `deadline` with 12 of its 100 ms left** (P18), where the checker allows 11. One of its 32 rows had no answer yet. The frontend keeps a margin of 3 ms for such a call, and more if it writes the response on another thread. [A likelier cause](1010-our-own-queue-passed-for-a-deadline.md) was found and mended afterwards.
It may also count the time from up to 6 ms too soon and still say `deadline` ([316](316-deadline-said-untruly.md)). We think that these added up, but did not confirm it.

## The drills

They had the seed 35319, and all the cores. **All 18 passed,** and no answer was wrong. Each of the seven harmful inputs took three servers at first, and four more in five minutes. No good input was refused as `model_failed` this time.

## The review's reproductions

Of 113, none shows its bug, 111 pass, and the same two as [before](510-the-promises-checked-after-the-mends.md#the-reviews-reproductions) cannot set themselves up.
Copies were written again, with the changes that are listed there and no looser verdict, and run on both commits.

| Copy | `8b21706` | `ee4d70b` |
|---|---|---|
| Clamped floats spoil a neighbour | 8 of 14 spoilt | 0 of 14 |
| A flipped bit that no probe shows | 5,476 of 29,884 wrong | 0 of 30,055, and the server noticed |

The four passes that showed less than they seemed to still do. Eight harmful inputs that differ by a pixel again ended 6 of 16 servers.
