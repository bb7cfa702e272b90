# 510. The promises, checked after the mends

An independent review ran each check once on a release build of `f31e629`, on a machine with 32 cores. No check was changed or run again. Later commits, with the mends of 513 to 515, were not tried.
[The numbered list](../../audit/numbered.md) has each promise's result.

## The outside checker

It drew the seed 171291, and had ten cores while the reproductions ran on twenty others. **It failed on one promise, where `8b21706` broke eleven.** Of 664,147 requests none was dropped, answered twice
or answered wrongly, and no withdrawn version answered. Five answers were late, and all were excused: two because their door was frozen as it wrote them, and three by the allowance of 2 ms or the machine's pauses.
A harmful input ended three servers, in 32 copies too.

**Refusals still come late** (P17): 48,370 of 229,208. All were in five of the 21 scenes.

| Scene | Late refusals | The latest of them | At `8b21706`, on three seeds |
|---|--:|--:|--:|
| Overload over HTTP | 18,178 | 2.0 s | 21,559 / 19,441 / 18,864 |
| Saturated gRPC connections | 13,847 | 262 ms | 2,308 / 12,000 / 9,241 |
| A frontend that wakes | 10,562 | 136 ms | 7,323 / 11,032 / 10,521 |
| A flood of photos | 5,772 | 0.72 s | 6,660 / 6,662 / 9,563 |
| Compressed bodies | 11 | 10 ms | 4,915 / 4,836 / 5,038 |

Only the last row is clearly better. **Saturated connections did worse than on any seed before,** when the latest refusal was 117 ms late. That count has varied fivefold between seeds, so one run cannot say whether the mends
caused this. The bugs are open: see [317](317-a-waking-frontend-still-refuses-late.md) and [318](318-late-refusals-under-load.md).

## The review's reproductions

Of 113, none shows its bug, 111 pass, and two cannot tell. One more is in Rust and was not run here, since it has become a test of the core.

The two can no longer set themselves up, so mended copies were run, on both commits. A third copy was run because another fix alone would have passed its original. We read each copy, and none has a looser verdict.

| Reproduction | What the copy changes | `8b21706` | `f31e629` |
|---|---|---|---|
| Clamped floats spoil a neighbour | Those rows now stay out of the group, so two more ordinary rows fill it. The policy is `parm`, and not `coded`. | 13 of 17 spoilt | 0 of 11 |
| A flipped bit that no probe shows | The original knew that a flip had taken by a wrong answer. The copy also accepts the server's noticing it, and fails on any wrong answer. | 5,472 of 29,734 wrong | 0 of 29,957 |
| The floor is never checked | It lifts `--most-rebuilt`. | 7,902 rebuilt, and no check | 101 rebuilt, 93 checks, and then none rebuilt |

Four of the passes show less than they seem to.
- A node's certificate changes no version because the old etcd is now refused. That reproduction tried no mended etcd.
- A rollback that a frontend cannot follow passes because it was still unconfirmed after 70 s.
- The server that spot checks had caught now gives no wrong answer to catch, so it is never outvoted.
- Eight harmful inputs that differ by a pixel still ended 6 of 16 servers.

## The drills

They drew the seed 1378984294, and had all the cores. **All 18 passed.** Each of the seven harmful inputs took three servers at first, and four more in five minutes. All 2,000 good inputs were answered a minute after each of
five faults healed. All 60 messages on frozen streams were refused as `deadline`. Under a limit of 5%, the worst five seconds had 4.0% of their answers rebuilt for want of room.
No answer was wrong in any drill. [Before](../195-the-full-audit-of-0.3.md#the-drills), flipped bits gave 50 and 71.

## The audit

It drew the seed 443289853, and had all the cores for twelve minutes, with no build or test beside it. The load average was mostly 38 to 51. **It failed,** on late refusals and on a mistake of its own.

| | |
|---|--:|
| Queries, and photos on top | 14,688,179 and 127,202 |
| Faults, not counting stalls | 510 |
| Deployments confirmed, none lost | 24 |
| Exact rows, none wrong | 12,011,774 |
| Reconstructions computed again, all matching | 379,719 |
| Multiple losses, none guessed | 96,415 |
| Bad requests, each with its own reason | 10,830 |
| Answered twice, unmarked, across versions or tenants, or from a withdrawn version | 0 |
| Requests timed to 5 ms, of 1,517,995 | 1,439,111 |
| ... **too late** | **25** |
| ... late by less than 5 ms | 6,844 |
| ... excused by a freeze | 1,938 |
| ... excused by a wait for a core or a pause | 126 |
| Requests timed to a second, none too late | 78,884 |

**The 25 are like [the earlier runs'](../195-the-full-audit-of-0.3.md) 24 and 21.** All were refusals of a request with a `timeout` of 5 ms, by a frontend that had just woken. They were 10 to 44 ms late, not counting the freeze.
That is [317](317-a-waking-frontend-still-refuses-late.md), which is open.

**It also reported three breaches of `nothing stale`, and the record shows that they are none.** Those answers came 153, 163 and 206 ms into a deadline of 300 ms. Each was written in the few milliseconds between a freeze's recorded start
and the frontend's stopping. For such an answer `audit/timing.py` asks for the pauses in a stretch that ends before it begins, gets a negative time, and by subtracting it makes an early answer late.
The seven other answers that it counted as caught by a freeze were in time too. The mistake can only add breaches. The check was not changed for this run. That time has since been held at zero, and the same record, judged again, has only the 25 late refusals.
