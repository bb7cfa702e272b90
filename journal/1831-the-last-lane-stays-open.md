# 1831. The last lane stays open

Beside DINOv2 on 30% of 16 servers, ResNet-18 missed 4% of its queries, but nothing showed that the servers had room for both. `benchmarks/backfill.py --neighbours` now times each model, and gives it a stated share.

## The cause
We put the real frontends and servers on a simulated clock, with a 6 ms model on 15% of the servers. A slow query yielded only while it had time for three of its longest jobs, so a few that came together held every lane.

These are simulated, with one seed, for six servers and a 190 ms model on 45% and 60% of them.

| Missed, % | Quick | Slow |
|---|--:|--:|
| Before | 1.12, 5.36 | 0, 0 |
| Yield while there is time for two jobs, which was our first guess | 1.76, 3.57 | 0, 0 |
| That, and stop the youngest job, after a longer wait | 0.87, 4.23 | 0, 0 |
| Those, and each frontend's jobs that do not yield get a quarter of the lanes | 0, 0 | 14, 34 |
| **Only this: a slow job yields on the last lane, and stops no other** | 0, 0.04 | 0.15, 3.2 |
| That, and stop the youngest job, after a longer wait | 0, 0 | 0.50, 3.5 |
| Those, on the last quarter of the lanes | 0, 0 | 2.4, 17 |

We kept the one in bold. The slow model pays for the lane, and most in a small fleet. On three servers it misses 3% at a share of 30%, where the quick one had missed 3%. On 16 it misses none.
A model with less slack than two of its jobs never makes way, so two versions of a hasty model do not stop each other.

## Starvation
Where the quick model overloaded the servers, the slow one had no answers at all, before this change too. Lanes go by deadline, and its turn came when it was too late to start.

| Missed, % | Slow, in that overload | Quick, beside a share of 60% |
|---|--:|--:|
| No yielding on servers that stay saturated | 99 | 0.04 |
| That, and rank slow queries by their last safe start | 94 | 0.19 |
| That ranking, and one lane for each frontend always | 12 | 0.08, but 3.3 on three servers |
| **After a miss while the model had no lane, its next query goes first** | 64 | 0.05, and 0.11 on three |

## With real models
MobileNetV3 with random weights (7 ms) had 15% of the servers, and DINOv2 (95 ms) 60%. The whole fleet and its client shared five cores of a busy machine.

| Servers | Rule | Quick missed | Slow missed | Stolen |
|--:|---|--:|--:|--:|
| 4 | Old | 42 of 1,504 | 0 of 403 | 0% |
| 4 | New | 151 of 1,583 | 21 of 469 | 0.2% |
| 3 | New | 58 of 1,186 | 24 of 326 | 0.4% |
| 3 | Old | 90 of 1,202 | 0 of 414 | 0.3% |
| 3 | New | 248 of 1,028 | 49 of 306 | Not noted |

These show no gain. In the last run, requests waited a whole second to be read, which no rule about lanes explains. So they are too noisy to judge by, and it takes a quiet machine.

**Taken back.** On a quiet machine with six servers, the rule cut the quick model's misses from 13%, 11% and 8.7% to 4.3%, 1.7% and 6.7%, and the slow one then missed 1.5% to 6.9%.
But seven of the simulator's tests of random faults never ended with it, and they pass in 45 s without it. A profile showed jobs being dropped and sent again, so we suspect the collisions that it forgives. The code is in `c0bcfcdc`.
