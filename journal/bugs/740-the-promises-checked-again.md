# 740. The promises, checked again

An independent review ran each check once on a release build of `7bd8e75`, on a machine with 32 cores. No check was changed or run again.
[The numbered list](../../audit/numbered.md) has each promise's result. **No answer was wrong, but refusals still come late, and the records show two bugs that were not known.**

## The outside checker

Its seed was meant to be fresh, but was left at the default of 1, which `8b21706` had too. It had ten cores. **It failed on P17 alone.** Of 693,358 requests none was dropped, answered twice, answered late
or answered wrongly, and no withdrawn version answered. Of 303,589 refusals, 37,471 came late.

| Scene | Late refusals | The latest of them | [On `f31e629`](510-the-promises-checked-after-the-mends.md) |
|---|--:|--:|--:|
| Overload over HTTP | 21,142 | 1.8 s | 18,178 |
| A frontend that wakes | 8,683 | 85 ms | 10,562 |
| A flood of photos | 7,637 | 0.62 s | 5,772 |
| Compressed bodies | 9 | 19 ms | 11 |
| Saturated gRPC connections | 0 | | 13,847 |

Only the last row is clearly better ([565](565-a-stream-waited-for-its-connection.md)). The first three are still open: see [560](560-the-hasty-go-first-after-a-freeze.md) and [561](561-refusals-at-sight.md).

## The audit

It drew the seed 197796014, and had all the cores for thirteen minutes. The load average was mostly 36 to 60. **It failed,** in two ways.

| | |
|---|--:|
| Queries, and photos on top | 15,568,560 and 134,259 |
| Faults, not counting stalls | 509 |
| Deployments confirmed, none lost | 28 |
| Exact rows, none wrong | 12,747,794 |
| Reconstructions computed again, all matching | 387,649 |
| Multiple losses, none guessed | 97,568 |
| Answered twice, unmarked, stale, across versions or tenants, or from a withdrawn version | 0 |
| Requests timed to 5 ms, of 1,603,288 | 1,525,850 |
| ... **too late** | **13** |
| ... late by less than 5 ms | 8,320 |
| ... excused by a freeze | 1,846 |
| ... excused by a wait for a core or a pause | 229 |

**The 13 were all refusals of a request with a `timeout` of 5 ms.** They were 9 to 28 ms late, not counting a freeze, and recorded pauses explain 1 to 16 ms of that.
Three came from a frontend that had just woken, where there were 25. The other ten came from one that had waited for a core or been paused with the machine, where there were none.

**One query was refused that had to be answered** (P52). After etcd had lost its data, the audit asked six frontends for four models, with 10 s each. One was refused as `unavailable` after 0.7 s.
The record points away from etcd. A server had been frozen for 2 s, and the refusal left in the millisecond in which the frontend cut that server off as stuck. No other was frozen then.
That frontend's policy was `parm`, and the query was `exact_only`. By the code, `parm`, `plain` and `hedge` do not send a query again when its link is closed, however much time it has left. We did not reproduce it.

## The drills

They drew the seed 505189878, and had all the cores. **All 18 passed,** and no answer was wrong. Each of the seven harmful inputs took three servers at first, and four more in five minutes.

**But in `heavy`, one good input of 12,714 was refused as `model_failed`.** That breaks P20 and P45, which the drill does not check. Two servers had just logged that they were exiting, since an inference hung.
For up to 0.4 s more they took jobs, and failed ten with an error from inside ONNX Runtime. It looks like the cause of [705](705-a-server-crashed-as-it-stopped.md): the watchdog still ends a server
with an ordinary exit, which destroys the runtime's globals while other lanes run. We did not reproduce it.

## The review's reproductions

Of 113, none shows its bug, 111 pass, and the same two as [before](510-the-promises-checked-after-the-mends.md#the-reviews-reproductions) cannot set themselves up.
Copies were written again, with the changes that are listed there and no looser verdict, and run on both commits.

| Copy | `8b21706` | `7bd8e75` |
|---|---|---|
| Clamped floats spoil a neighbour | 13 of 16 spoilt | 0 of 9 |
| A flipped bit that no probe shows | 5,716 of 36,171 wrong | 0 of 36,122, and the server noticed |

The four passes that showed less than they seemed to still do. Eight harmful inputs that differ by a pixel again ended 6 of 16 servers.

## Once more, on a fresh seed

After the two bugs were mended, someone else ran the outside checker once on `f63139a`, with the seed 179800458. Of 714,467 requests, **it failed on P17 alone:** 22,165 refusals were late in overload, and 12,415 at a frontend that wakes.
The flood of photos had none this time, and we do not know why the runs differ.
