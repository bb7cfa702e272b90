# 6050. The goals for speed, one by one

**Two goals are met, one is met on average, and the others are missed.** No change made a fleet with no fault miss less on this processor.

## The fleet in three zones
`goals.py` played Lite2 in int8 on 32 quiet cores of a Zen 3, which has no VNNI. The old code was `094d4f8f` and the new `71ff59e7`, in turns, on three seeds that nothing was tuned on. Both got the same loads, from one full rate: 648 a second, and 375 for five servers. The first three goals ran for 15 s each, so one miss is 0.015%. At most 1.9% was stolen.

| | Goal | Old | New | State |
|---|--:|--:|--:|---|
| No fault, 70% busy: missed % | 0.02 | 0.09, 0.10, 0.22 | 0.13, 0.09, 0.12 | **Tried and failed** |
| The same: bytes that cross zones, % | 2 | 2.6, 3.8, 3.7 | 4.2, 2.4, 3.6 | **Tried and failed** |
| 85% busy: missed % | 0.1 | 0.21, 0.44, 1.5 | 1.5, 0.43, 0.74 | **Tried and failed** |
| How busy those servers really were, % | | 78, 85, 87 | 90, 84, 85 | |
| 1% of packets lost: missed % | 0.5 | 1.3, 2.4, 1.7 | 0.35, 0.45, 0.42 | Fixed ([6100](6100-lost-packets.md)) |
| A rollout and restarts: the worst five seconds, % | 0.5 | 12.5, 7.8, 11.1 | 1.0, 4.0, 0.81 | Better, and **missed** ([6200](6200-a-restart-is-mostly-a-load.md), [6002](6002-why-a-sound-canary-missed-more.md)) |
| It finishes in the run | Yes | Yes, yes, yes | Yes, **no**, yes | **Missed** |
| A third of the servers vanish: the worst second, % | 2 | 0.86, 2.1, 0.58 | 0.56, 0.88, 1.4 | Met, with no clear change |
| Two of five servers slow down: missed % | 0.6 | 2.7, 3.4, 1.3 | 5.3, 0.19, 1.7 | **Tried and failed** ([6001](6001-lanes-that-went-to-waste.md)) |
| Three times the load: capacity unused, % | 5 | 0.3, 9.0, 9.6 | 10.8, -3.6, 5.5 | Met on average, within the noise |

The old code did far better here than release 0.6 had in an independent run, which found up to 1.2% missed and 19% crossing. Its servers were probably busier, since the full rate comes from one short run. So only the two columns above compare.

The new code still had the proxy's limit that [was taken back](6101-a-proxy-on-a-full-link.md#it-was-taken-back), and lacked [6210](bugs/6210-a-full-server-was-wrong-for-over-four-seconds.md). The goals were not played again after those.

## What stands in the way
- **With no fault, the lanes' own spread.** A job takes 18 ms on average there, and 1% take about 30 ([4000](4000-where-a-busy-fleets-misses-come-from.md)). The slowest 1% of answers are a long queue and a long run together ([6000](6000-where-the-time-goes-in-three-zones.md)). The slow runs use more CPU for the same work, which fits a host that shares the core ([6300](6300-where-a-photos-cpu-goes.md#why-the-slowest-lanes-are-slow)). On a Zen 5, where a job takes 5 ms, the old code missed 0.004% and 0.03% in two runs, and 0.5% and 0.7% crossed.
- **Crossing is the price of those misses.** An ideal zone of four lanes sends 1.7% of such jobs away at a wait of 16 ms, and 6.4% at 8 (4000). Staying longer missed more in simulation (6001).
- **At 85%, the lanes' pace drifts by more than the room that is left.** With one load, the servers were 78% to 90% busy from run to run, and the misses followed that and not the code.
- **Slow servers leave the fleet 83% busy,** where the same drift decides, and a central queue would miss 0.5% to 1% (6001). The simulator's gain of two fifths does not show in three real runs.
- **A restart takes a sixth of the fleet for two or three seconds,** which leaves the rest about 96% busy. Its misses also pause the canary, and loads in idle time are slower than they were.
- **All of Kestrel** missed 35% to 50%, on machines where bare TCP was late with 73% ([6010](6010-all-of-kestrel-again.md)). The count of cores is missed too: 1,344, where lanes need 564.

Twice the best peer's photos a core was **not reached**: no peer was run.

## The race and the round trips
Release 0.6 and a draft ran in turns on another Zen 3. The draft was `5ae3b86e`, which has the changes to TCP, with the changes of `7c60a971`, which are most of 6001's. These are missed %, in runs of 12 s and 6 s.

| | Release 0.6 | The draft |
|---|--:|--:|
| `tight`, with a limit of 0.05 | 0, 0, 0 | 0, 0, 0.03 |
| `peak`, with a limit of 0.1 | 0.016, 0, 0.016 | 0.082, 0, 0 |
| Four servers of four lanes: each run's own full rate | 846, 868, 826 | 1,073, 924, 924 |
| At 0.8 of that, with no round trip | 0, 0, 0.025 | 0.019, 0, 0 |
| With 2 ms | 0.049, 0, 0 | **0.23**, 0.022, **0.11** |
| With 4 ms | 0.073, **0.33**, **0.12** | **0.55**, 0.089, 0.044 |
| In a flood at 4 ms, exact answers over the full rate | 0.92, 0.85, 0.93 | 0.81, 0.91, 0.95 |

The race holds. The round trips' loads were 6% to 27% higher for the draft, so they show neither a gain nor a loss. Both fall short of 0.1% at times.

## Independent tests
- One tried the changes for speed under faults, with about 360,000 recorded requests, an upgrade from 0.6 and back, 400 random networks and 2,613 odd JPEGs. It found [6210](bugs/6210-a-full-server-was-wrong-for-over-four-seconds.md). It could not judge deadlines.
- Another tried 6002 and the fixes from 6400 on, and made five finds against the latter, which are [6410](bugs/README.md) to 6414. It also found one test that had been made easier, which is restored.
- A third tried those fixes and 6210's, and found [6212](bugs/6212-workers-repeated-a-slow-query.md). It also checked the one test whose set-up changed afterwards.
- Their leads are untraced. A move of a bundle store may drop a precedent's copy that it cannot read. Just after all servers had paused for a second, 3 of 68 queries were refused, against none before. A few direct requests got `unavailable` in an upgrade. If the file of known answers is lost, `record-answers` drops `--compute-as` in silence.

The possible regression of [5310](5310-failed-inputs-travel-on-the-links.md) was **not reached**.
