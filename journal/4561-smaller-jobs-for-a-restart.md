# 4561. Smaller jobs for a restart

## The problem
Most of what a busy fleet misses in a rollout with restarts is missed while a server is away ([4560](4560-a-canary-on-full-servers.md)).

## What arithmetic allows
One of six servers leaves the rest of an 81% busy fleet 97% busy. [One ideal queue](4000-ideal-queue.py) of those ten lanes misses 1.8%, which for three seconds is 1.1% of five. With one of 24 away it misses none.
So exact answers alone cannot meet 0.1% on six servers. Only smaller jobs can, each of which frees about half of a query's time.

## What stood in the way
A frontend may rebuild 5% of its answers over five seconds. A frozen server raises that by two smaller jobs for each answer that it would have given. A server that drained or died raised nothing, since it was no longer counted at all.

## The rule
**A server that has stopped serving a version counts as a frozen one does,** until it is back or ten seconds have passed. The ceiling of 5% over half a minute still holds, and so does `--most-rebuilt 0`.

These are 4560's simulations, as means of twelve seeds.

| | Missed % | In the worst five seconds | Rebuilt % |
|---|--:|--:|--:|
| Nothing happens, at 81% busy | 0.035 | 0.12 | 0.6 |
| Servers restart, with 4560's rule | 0.35 | 1.7 | 2.1 |
| The same, with `--most-rebuilt 0.1` | 0.10 | 0.40 | 2.8 |
| The same, with no limit | 0.073 | 0.22 | 3.0 |
| The same, with this rule and the default limit | 0.10 | 0.36 | 2.8 |
| With the rollout and frontends' restarts too: before | 0.42 | 1.66 | 2.0 |
| This rule alone | 0.18 | 0.73 | 2.7 |
| 4560's alone | 0.39 | 1.60 | 2.0 |
| **Both, in the final code** | **0.13** | **0.49** | 2.7 |
| At 91% busy: before | 2.8 | 7.0 | 2.9 |
| This rule alone | 2.1 | 5.3 | 4.3 |
| Both, in the final code | 2.0 | 5.3 | 4.3 |
| Twelve servers of four lanes at 81%, four seeds: before | 0.023 | 0.06 | 0.1 |
| Both | 0.021 | 0.05 | 0.1 |

**The goal is still missed on six servers.** At 91% busy the five that are left are at 109%, and the ceiling is reached.

## What it costs, and what failed
- More answers are rebuilt during a restart, and for ten seconds after a busy fleet is made smaller.
- **Alone it made false rollbacks likelier:** ten of twelve at 91% busy, since only the old version had smaller jobs to use. With 4560's rule there were none.
- Keeping the allowance while servers stay saturated changed nothing (0.44% against 0.45%).
- Servers that vanish and a dark zone gain nothing: 0.014% became 0.021%, and 0.071% became 0.067%, in three seeds.
- A frontend that starts while a server is away does not know of it.
- A shorter restart was not tried. Most of its three seconds go on loading the model and its parity model, and a server offers a version only when it has both.
