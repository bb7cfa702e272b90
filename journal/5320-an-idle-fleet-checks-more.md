# 5320. An idle fleet checks more of its answers

## The problem

One job in 50 was run again, since a full fleet can afford no more. So a server that was wrong on one input in 20 gave 19 to 28 wrong answers on average ([3280](3280-a-spot-check-has-a-live-querys-rights.md)), though the fleet was idle. An independent review of `db498c4a` pointed out that the argument from cost does not cover that.

## The rule

After an answer, a frontend sends the same input to a wholly idle server of its zone, as a background job. Such a check is never repeated if it is stopped. In `crates/core/tests/frontend/idle_checks.rs`, at 20 queries a second on five servers, every answer is checked, and that server gives one wrong answer at most in each of ten runs.

| Limit | Why |
|---|---|
| Under a quarter of the lanes in use | The next query must find a lane without stopping anything. |
| 5% of the lanes' time | Idle cores share caches with busy ones. |
| 25 a second and 2 MB a second | A quick model leaves servers idle while its frontend or its network is full. |
| Only servers that can stop a job | A backend or an accelerator would make a query wait. |

## What failed

A test of three servers with 300 quick queries a second beside background jobs of 2 s went from no miss to 15% of those jobs. We first guessed that checks of the slow model took the last idle lane, and left that model out: 19%. Then we guessed that quick checks did, and counted background jobs as lanes in use: it still failed. It passed once no check went to a server that also holds a slow model. We took it that checks make idle servers speak, and so draw quick queries to them, and did not trace that. [5005](bugs/5005-spot-checks-kept-long-background-jobs-from-ending.md) then found that any short check could make an idle server pass for a busy one. We have not tried dropping our rule since.

## What has no fix

The first wrong answer leaves before its check. To hold each answer for a second opinion would double its time and its exposure to stalls. A busy fleet, a model of over 250 ms and a backend keep to one job in 50.
