# 1150. The promises, checked a fourth time

An independent review ran each check once on a release build, with fresh seeds, on a machine with 32 cores. The medium audit and the reproductions ran on `796acc5`, and the rest on `1da6656`.
No check was run again. One was changed, since [it was wrong](#the-medium-audit). [The numbered list](../../audit/numbered.md) has each promise's result. **No answer was wrong, but refusals still come late under heavy load, and the audit failed on the reason of one refusal.**

## The audit

It had the seed 183053, and all the cores for thirteen minutes. The load average was mostly 50 to 70. **It failed,** on one refusal of a bad request.

| | |
|---|--:|
| Queries, and photos on top | 15,036,177 and 133,715 |
| Faults, not counting stalls | 520 |
| Deployments confirmed, none lost | 24 |
| Exact rows, none wrong | 12,071,808 |
| Reconstructions computed again, all matching | 401,573 |
| Multiple losses, none guessed | 96,905 |
| Answered twice, unmarked, stale, across versions or tenants, or from a withdrawn version | 0 |
| Bad requests | 11,079 |
| ... **refused for a reason that the audit does not allow** | **1** |
| Requests timed to 5 ms, of 1,558,901 | 1,483,307 |
| ... too late | 0 |
| ... late by less than 5 ms | 9,654 |
| ... excused by a freeze | 2,011 |
| ... excused by a wait for a core or a pause | 59 |

**A request with too many rows was refused as `deadline`, and not as `too_large`** (P28). It was sent to a frontend that was frozen, and waited there for 3.4 s. Its deadline had truly passed, and only decoding its JSON shows the flaw.
The audit allows just that for a photo that was cut off, but for no other bad request. We think that the audit is too strict here, since a door need not decode what it has no time left for. Neither it nor the frontend has been changed, so this may fail a run again.

[The last run's bug](983-undeploy-forgot-who-served-before.md) in `undeploy` did not show. This is the second full run in a row with no response that was too late.

## The outside checker

It had the seed 72405 and ten cores, while the drills ran on the others. **It failed on P17 alone.** Of 721,008 requests none was dropped, answered twice or answered wrongly, and no withdrawn version answered.
Six answers were late, and all were excused because their door was frozen as it wrote them. Of 315,267 refusals, 32,509 came late.

| Scene | Late refusals | The latest of them | [On `ee4d70b`](980-the-promises-checked-a-third-time.md#the-outside-checker) |
|---|--:|--:|--:|
| Overload over HTTP | 24,444 | 1.3 s | 21,919 |
| A frontend that wakes | 8,018 | 78 ms | 18,693 |
| Saturated gRPC connections | 47 | 7 ms | 0 |
| A flood of photos | 0 | | 8,168 |

The first two are [open](806-late-refusals-stayed-late.md#what-is-beyond-the-cpu). Saturated connections had none in the last three runs, and the checker allows 5 ms. We did not find out whether the code or the drills beside it caused these 47.
The flood of photos also had none on `f63139a` and then thousands again, so this run does not show that it is mended. No refusal was called `deadline` too soon (P18), where the last run had one.

## The drills

They had the seed 332764, and 22 cores. **All 18 passed,** and no answer was wrong. Each of the seven harmful inputs took three servers at first, and four more in five minutes. No good input was refused as `model_failed`.

## The medium audit

It had the seed 308972 and 16 cores, with other work on the rest, and made 2,779,894 queries through 159 faults. **It failed, on a mistake of its own.**

`deploy` now refuses other weights for a model that a wiped store has lost while nodes still run it. The audit had just been changed to do as the hint says: it undeploys the model, and then deploys it.
But its clients went on asking for that model, and it did not expect their refusals. It reported 420 good requests that were refused as `unknown_model`, and 22 bad ones that got `unknown_model` or `unavailable` in place of their own reason.
All 442 came in the 3.6 s from the start of the `undeploy` to the end of the `deploy`, and were true. It reported nothing else.

Since `1da6656` the audit allows those two reasons, for that model and that time alone. The one who ran these checks did not write that change, and read it before the full audit. It excuses no answer and no lateness.

## The review's reproductions

Of 113, none shows its bug, 111 pass, and the same two as [before](510-the-promises-checked-after-the-mends.md#the-reviews-reproductions) cannot set themselves up.
Copies were written again, with the changes that are listed there and no looser verdict, and run on both commits.

| Copy | `8b21706` | `796acc5` |
|---|---|---|
| Clamped floats spoil a neighbour | 14 of 17 spoilt | 0 of 24 |
| A flipped bit that no probe shows | 5,541 of 30,288 wrong | 0 of 29,722, and the server noticed |

The four passes that showed less than they seemed to still do. Eight harmful inputs that differ by a pixel again ended 6 of 16 servers.

## Another check's runs

Earlier, an independent check ran a copy of the outside checker on `2c901a1`, with the seed 7731, on eight crowded cores. Of 731,710 requests, **it failed on P17 alone,** with 39,576 late refusals.
That check's own 15 scenes made 573,000 requests, and no answer was wrong. **They broke P17, P18 and P68, and P51 once,** likely from a hundredfold slowdown that had been injected. Those scenes were not part of the runs above.
