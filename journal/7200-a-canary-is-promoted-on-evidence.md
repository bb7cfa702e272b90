# 7200. A canary is promoted on evidence

## The problem

[The judge](3200-a-canary-is-judged-by-pausing-it.md) promoted whatever it had not condemned. So a canary passed if it had few requests, or if the fleet's own trouble hid its harm. One that starved nine queries in ten passed 99% of the time on servers that had all slowed down, and one that always failed passed 99.9% of the time on an idle fleet.

## The design

The judge still decides rollbacks. `rollout/evidence.rs` adds a second condition for a promotion that no operator has asked for, and [the manual](../docs/rollouts.md#what-a-promotion-needs) has its numbers. Frontends report two more things: how many of the canary's requests came in earlier rounds, so that an outage long ago does not count, and whether requests still come.

The last step before a promotion used to set the hold to 0, which is also how `rollout promote` is stored. It now sets a mark of its own, so that the fresh counts that it asks for are judged too.

| Not chosen | Why |
|---|---|
| Compare the fleet's misses with those in a pause, and so promote in a steady overload | A pause that falls in a burst excuses any harm, and so do requests that name the canary and fill the servers. Not built. |
| Go on trying for ever, and promote once the fleet is calm | The command must end, and its exit status would then say nothing of what serves later. |
| Hold a canary that has had no request | A rollout on a fleet with no traffic is a documented use, and no wait could tell more. |
| Refuse the requests that name a paused canary | Their clients would lose answers in any trouble. A canary that fills the servers through them is held all the same. |
| Delete the rule for a canary that is too slow | It would be held at its share, where it is now rolled back. |

## Rates

The fleets and canaries are those of 3200, whose tables are the rates before. Each cell has the percentage of wrong verdicts in 1,000 rollouts, the percentage that were held, and the mean time.

```sh
cargo test --test fleet print_the_rates -- --ignored --nocapture
```

A share of 10%, for 10 s:

| | sound | always fails | fails 20% | starves 90% | starves 20% | crashes 1 in 25 | crashes 1 in 250 |
|---|--:|--:|--:|--:|--:|--:|--:|
| quiet | 0.0, 0, 10 s | 0.0, 0, 1 s | 0.0, 0, 2 s | 0.0, 0, 12 s | 0.0, 0, 13 s | 0.0, 0, 35 s | 25.0, 0, 147 s |
| noisy | 0.0, 0, 38 s | 0.0, 0, 2 s | 0.0, 0, 13 s | 0.0, 0, 14 s | 0.0, 52, 143 s | 0.0, 0, 34 s | 8.7, 0, 199 s |
| short bursts | 0.6, 0, 32 s | 0.0, 0, 2 s | 0.0, 0, 6 s | 0.0, 0, 14 s | 0.0, 6, 51 s | 0.0, 0, 33 s | 11.9, 0, 139 s |
| long bursts | 0.8, 1, 32 s | 0.0, 0, 2 s | 0.0, 0, 5 s | 0.0, 0, 18 s | 0.0, 3, 37 s | 0.0, 0, 33 s | 11.5, 0, 118 s |
| idle | 0.0, 49, 61 s | 1.3, 25, 40 s | 20.9, 76, 62 s | 1.8, 48, 56 s | 19.6, 78, 63 s | 46.4, 53, 89 s | 49.8, 50, 64 s |
| many frontends | 0.2, 0, 31 s | 0.0, 0, 2 s | 0.0, 0, 7 s | 0.0, 0, 23 s | 0.0, 68, 159 s | 0.0, 0, 34 s | 13.2, 0, 145 s |
| overloaded | 0.0, 100, 121 s | 0.0, 0, 18 s | 0.0, 100, 121 s | 0.0, 59, 193 s | 0.0, 100, 130 s | 0.0, 0, 72 s | 0.0, 7, 409 s |
| all slow down | 0.0, 100, 115 s | 0.0, 0, 8 s | 0.0, 60, 70 s | 0.0, 100, 116 s | 0.0, 100, 114 s | 0.0, 0, 145 s | 0.0, 12, 533 s |
| an outage at first | 0.0, 0, 41 s | 0.0, 0, 19 s | 0.0, 0, 37 s | 0.0, 0, 36 s | 0.0, 0, 39 s | 0.0, 0, 39 s | 9.5, 0, 124 s |
| a loss a minute | 0.2, 0, 17 s | 0.0, 0, 1 s | 0.0, 0, 2 s | 0.0, 0, 12 s | 0.0, 0, 13 s | 0.0, 0, 42 s | 49.6, 6, 117 s |
| a loss in 10 s | 1.3, 3, 49 s | 0.0, 0, 1 s | 0.0, 0, 3 s | 0.0, 0, 13 s | 0.0, 0, 14 s | 0.3, 12, 85 s | 60.3, 27, 107 s |

A share of 1:

| | sound | always fails | fails 20% | starves 90% | starves 20% | crashes 1 in 25 | crashes 1 in 250 |
|---|--:|--:|--:|--:|--:|--:|--:|
| quiet | 0.0, 0, 10 s | 0.0, 0, 12 s | 0.0, 0, 12 s | 0.0, 0, 12 s | 0.0, 0, 12 s | 0.0, 0, 23 s | 0.0, 0, 36 s |
| noisy | 0.0, 27, 70 s | 0.0, 0, 12 s | 0.0, 29, 123 s | 0.0, 0, 12 s | 0.0, 28, 122 s | 0.0, 0, 23 s | 0.0, 0, 35 s |
| short bursts | 0.6, 2, 35 s | 0.0, 0, 12 s | 0.0, 3, 40 s | 0.0, 0, 12 s | 0.0, 3, 40 s | 0.0, 0, 23 s | 0.0, 0, 35 s |
| long bursts | 0.9, 2, 33 s | 0.0, 0, 15 s | 0.0, 2, 32 s | 0.0, 0, 14 s | 0.0, 2, 31 s | 0.0, 0, 23 s | 0.0, 0, 35 s |
| idle | 0.0, 13, 22 s | 0.0, 0, 39 s | 13.0, 85, 67 s | 0.0, 5, 50 s | 13.4, 84, 67 s | 14.4, 2, 152 s | 84.9, 15, 34 s |
| many frontends | 0.0, 1, 33 s | 0.0, 0, 14 s | 0.0, 61, 132 s | 0.0, 0, 22 s | 0.0, 62, 158 s | 0.0, 0, 23 s | 0.0, 0, 36 s |
| overloaded | 0.0, 100, 120 s | 0.0, 0, 64 s | 0.0, 100, 131 s | 0.0, 8, 82 s | 0.0, 100, 132 s | 0.0, 0, 22 s | 0.0, 0, 75 s |
| all slow down | 0.0, 100, 115 s | 0.0, 0, 113 s | 0.0, 100, 114 s | 0.0, 99, 117 s | 0.0, 100, 114 s | 0.0, 0, 24 s | 0.0, 0, 140 s |
| an outage at first | 0.0, 0, 41 s | 0.0, 0, 55 s | 0.0, 0, 37 s | 0.0, 0, 36 s | 0.0, 0, 38 s | 0.0, 0, 23 s | 0.0, 0, 40 s |
| a loss a minute | 0.2, 0, 17 s | 0.0, 0, 12 s | 0.0, 0, 13 s | 0.0, 0, 12 s | 0.0, 0, 13 s | 0.0, 0, 26 s | 0.0, 0, 43 s |
| a loss in 10 s | 1.7, 3, 49 s | 0.0, 0, 13 s | 0.0, 0, 14 s | 0.0, 0, 13 s | 0.0, 0, 14 s | 0.0, 1, 44 s | 0.3, 11, 85 s |

**What it gains.** Outside the idle fleet, no canary that fails or starves was promoted in 80,000 rollouts. Before, up to 100% were.

**What it costs.** A quiet fleet pays nothing. A sound canary takes up to 11 s longer on a bursty fleet, and 43 s on the noisy one at a share of 1, where 27% are held. In a lasting overload all are held, after two minutes. With under 4 requests a second for the canary, a rollout takes up to a minute longer.

## What is left

- **Harm that is rarer than the sample.** The idle fleet's 40 requests are ten runs, and a canary that crashes a backend once in 250 requests gets 400. No rule can see what did not happen.
- **A sound canary is rolled back as often as before,** when bursts follow its pauses. Those counts are the same as a harmful canary's, and a hostile client can produce them at will. It can no longer hide a bad canary that way.
- **A held canary whose backends never come back stays paused** until `--load-timeout-s`. An outage of all backends that met its jobs gives the same reports, and `test_a_sound_canary_outlives_an_outage_that_met_its_jobs_in_every_backend` forbids a rollback then. It has no traffic meanwhile.
- A driver of 0.6 promotes by the old rule.
