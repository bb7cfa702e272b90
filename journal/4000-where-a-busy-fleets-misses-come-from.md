# 4000. Where a busy fleet's misses come from

## The problem
The control of `goals.py` has no fault and is meant to be 70% busy. It missed 0.96%, with a median of 30 ms and 18% of bytes crossing zones ([3833](3833-faults-on-a-real-model.md)). So we had each frontend log every job's sending, return and refusal, on real processes and in the simulator alike.

## Where the time goes
This is Lite2 in int8 on 32 Zen 3 cores, with six servers of two lanes, TLS, proxies, three zones and 2 ms on each hop. It is the old scheduler, under BBR, for 15 s. It missed 0.15% and rebuilt 1.8%.

| ms | Median | 90% | 99% | The least possible |
|---|--:|--:|--:|---|
| The hop from the proxy, there and back | 2.2 | 2.7 | 8.0 | 2 |
| The frontend's backlog | 0 | 0 | 0 | 0 |
| The hop to the server, there and back | 2.8 | 3.5 | 8.0 | 2 |
| The server's queue | 2.0 | 11.0 | 17.3 | A median of 0 to 0.4, in one shared queue |
| The lane | 15.8 | 24.7 | 29.8 | 15.5, the mean at the full rate |
| All, as the client saw it | 27.4 | | 51.0 | 19.5 |

Medians do not add up, since every part has a long tail. Servers handed back 23 jobs for each 100 queries, at 3 ms each.

**The fleet was not 70% busy.** The full rate is measured on loopback. Beside the emulated network a job took up to a fifth longer, most likely because more of the machine's hyperthreads were in use. On a second box that gave:

| Meant to be | Lanes at work | Missed % |
|---|--:|--:|
| The control, 70% | About 10.5 of 12 | 1.4, under the old scheduler and the new |
| A third vanish, 83% | 7.4 of 8 | 1.9 in 24 s |
| A zone is dark, 83% | 7.4 of 8 | 2.4 in 24 s |
| A rollout and restarts, 80% | 11.3 of 12, and 9.8 of 10 in a restart | 10 |
| Three times the load | 11.7 of 12 | Exact answers took 92% of the lanes' time |

So the flood's "71% of capacity" was mostly slower jobs. We left the script's loads as they were, and it now says how busy the servers were.

## What queueing allows
[One shared queue](4000-ideal-queue.py) with perfect knowledge has jobs of 16.3 ms and a sigma of 0.25. It turns a job away if that would wait 30 ms, and rebuilds nothing.

| Busy | Twelve lanes miss, % | Jobs that must leave a zone of four, % at a wait of 8; 16; 24 ms |
|---|--:|--:|
| 70% | 0.001 | 6.4; 1.7; 0.5 |
| 80% | 0.005 | 9.5; 3.7; 1.6 |
| 87% | 0.08 | 11.9; 5.6; 3.0 |

A goal of 1% crossing is thus out of reach for so small a zone and so slow a model, unless queries wait until they are at risk. With a model of 9 ms the simulator gives 0.1%, and with zones of 133 lanes none.

## What was wrong in the scheduler
1. **The network was counted twice.** A job's last start came from times that include the way there, and its server then counted the real way there too. On a full link, jobs that needed 15 ms were handed back with 30 left. That moment now comes from run times and the quickest trip.
2. **A query left its queue at a risk of 0.5%,** and the price of a smaller job rose only to 9%. So the allowance went on queries that would have been in time. One price now sets both moments, and rises from 3% to 40%.
3. **Old reports show no queue.** A frontend lets a reported wait run down, and does not see others refill it. In a large, busy fleet it planned no wait anywhere, and real traces had photos that went to eight servers in turn. A job's patience now starts from the wait that servers have lately reported.
4. **Three refusals were overload** at a frontend with 130 queries a second, and the shedding that followed refused more. It now takes over six.

These are simulations of two to ten seeds, in missed % with rebuilt % in brackets, and jobs for each query where they changed. We tuned on them.

| Change | Point | Before | After |
|---|---|--:|--:|
| The first two, with more patience | A link at 0.8 | 3.4 (2.0) | 1.2 (0.9) |
| | Sixteen lanes, 4 ms away, a model of 21 ms | 0.04 (2.3) | **0.06** (1.7) |
| The third | 98 lanes in overload, 8 ms away | 11.5 (3.5), 1.48 | 11.4 (3.8), 1.28 |
| | 140 lanes, 97% busy, with albums | 0.006, 1.23 | 0.007, 1.08 |
| The fourth | Five lanes, 70% live and 25% patient | 0.22 | 0.10 |
| Three trips of patience, for two | 96 servers of one lane, 6 ms away | | 12% fewer jobs |
| No whole copy on a server's last lane | Three zones, `resend` | 1.16; 4.2% cross | 1.09; 3.0% |
| Three quarters of the slack at home, for half | Three zones | 0.011 (0.3); 6.4% cross | **0.026** (0.5); 3.2% |

On real processes, `network.py`'s fleet at 0.8 and 4 ms went from 1.8% rebuilt to 0.7%, and missed none of 7,998 either time. That is one run each, before the third and fourth changes.

## What failed
[The first patch](4000-candidates.patch) applies to `2353f540`, and [the second](4000-unseen-waits.patch) to `a8f2785e`.

- **We expected herding.** With 56 servers of seven lanes and 40 frontends, the old scheduler already missed under 0.002% at 90% busy. Choosing servers by water-filling, in place of noise, changed nothing at eight points.
- **A server that shrinks a job itself,** which [3750](3750-one-scheduler.md) proposed, saves a round trip and a copy. It gave 0.50 against 0.48 on jittery machines and 0.066 against 0.065 in three zones. When a query gives up its own job, there is nearly always time for that trip.
- **Earliest deadline first at servers** tripled the misses at three points. Jobs that had been promised a wait were passed.
- **Planning with the usual wait,** and not only being patient for it, cut copies to 1.12 in overload, but missed 17% against 11.5%. Frontends then refused on a guess.
- **Shorter queues at slowed servers** missed 3.1% to 3.5%, against 2.4%.
- **Tuning is on a plateau.** Of fifteen constants, varied together over twelve points, none moved the mean of misses by a tenth.

## Results on real processes
These are single runs of the final code on a third Zen 3 box. Its full rate was 813 a second on loopback, 735 over the emulated network, and 654 by the time that lanes took under test. **The rows in three zones are shares of that last figure, so they are lighter than the script's.**

| | Goal | Result |
|---|--:|--:|
| The control, with 9.0 of 12 lanes at work | 0.1% missed; 1% cross | **0.58%; 8.6%** |
| A third of the servers vanish, 20 s | 0.1%; 2% in a second | **0.33%**; 1.4% |
| A zone goes dark, 20 s | 0.05% | **0.58%** |
| A rollout and restarts | 0.1% in five seconds | **12%, and it was rolled back** |
| A link at 0.8 | 1% | **5.3%** |
| Gray servers, 30 s | 5% rebuilt | 4.9%, and 3.5% missed |

Here 1% of jobs ran for over 33 ms, and one in the sample for 65. Half of the control's misses were queries whose only job was late, having been neither handed back nor backed up.

The race's points last 12 s and have about 5,000 queries, so one miss is 0.02%. These are queries missed, with rebuilt % in brackets.

| | `tight` | `tight-busy` | `usual` | `peak` | `albums` |
|---|--:|--:|--:|--:|--:|
| Before these changes, seed 1 | 0 (0.1) | 1 (0.0) | 0 (0.0) | 0 (0.1) | 2 (0.5) |
| After, seed 2, another box | 0 (0.1) | 1 (0.1) | **1** (0.3) | 1 (1.5) | 1 (0.4) |
| Release 0.5, just after that | | 2 (0.1) | | | 0 (1.0) |

`usual` allows 0.01%, so its one miss falls short. Runs this short cannot tell the three apart.
At `22723a43`, seed 3 for 20 s on an Emerald Rapids missed 0.068%, 0.012%, 0, 0.019% and 0.012%. There `tight` falls short, with four misses for `slow_model` and 0.8% rebuilt.

## What stands in the way
- **A sound canary is rolled back on a full fleet.** It missed 26 of its first 49 requests, while the old version missed 5.7% and a server was restarting. About that many misses in those seconds were of queries whose version was not yet timed. We did not trace whether the frontends' guesses or the servers' first runs are at fault. In an earlier run at 95% busy, loading in idle time took up to 27 s, and that rollout did not finish either.
- **A restart takes a sixth of this fleet away for about 3 s,** which leaves the rest 96% busy at best.
- **Slowed and gray servers are nearly full.** Two of five at 60% leave the fleet 85% busy, and it missed 2.5% before the third and fourth changes. Nine in ten of the gray servers' misses are put down to stalls, and traces showed jobs stuck behind a quota's pause with no re-send. A server that read its own quota could refuse such jobs.
- **On the capped link, two in five misses were handed back** and then refused, with over 20 ms left. A query should not give up its own job where the network has no room for a smaller one.
