# 6002. Why a sound canary missed more

## The problem
During a rolling restart, a canary that was a copy of the old version missed 4% to 22% of its queries, beside 0.6% to 3.7%. It was rolled back in five runs of five ([6200](6200-a-restart-is-mostly-a-load.md)). That was Lite2 in int8 on a Zen 5, at 1,888 photos a second. The simulator had never shown it.

## The causes
We logged each job on real processes, as in [6001](6001-lanes-that-went-to-waste.md).

1. **A canary's smaller job did not go first.** Its frontend planned for a wait of 2 ms, and it queued for 38 or was handed back after 47. A server let it pass only its own version's queries, and nine in ten were the old version's. It also passed none until the server had timed that size, and a cold run looked too long. It now passes any version's query that is longer, and a job in a query's place counts as half of one at most.
2. **One late query made the other version yield.** A slow model's queries yield if any other model's have less slack than they take. That went by the least slack of the last five seconds, and some query always comes with most of its time gone. The log showed canary jobs that planned for a wait of 32 ms on a server whose queue was 17, which is the wait of a job that yields. The figure now settles where one query in fifteen has less.

The second is inferred from those waits, as the log did not have each job's priority.

| Not chosen for the second | Why |
|---|---|
| Yield only to a quicker model | A canary that is a quarter slower would still yield to one late query. |
| Forget the least slack after 64 queries | At a canary's rate that is two seconds. |

## The result
These are single runs of 60 s on one seed, with both changes or neither. The servers were 92% and 89% busy.

| | Missed % | The worst five seconds | The canary |
|---|--:|--:|---|
| Before | 1.5 | 7.7 | Rolled back at 13.8% against 0.7% |
| After | 0.93 | 4.0 | Paused twice, and not rolled back |

**The rollout still did not end in that run.** Each restart's misses pause the canary for about 14 s, and a restart comes every ten.

## What it costs
A model of which under one query in fifteen is hasty is no longer protected from a slow neighbour.

## Tests
`a_new_versions_first_smaller_job_goes_before_the_old_versions_queries`, and `a_few_late_queries_are_no_haste_and_a_steady_share_is`.
