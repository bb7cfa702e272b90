# Random workloads, as a command

**Problem.** A policy tuned on twenty files can be good on those twenty. We wanted a test that it cannot learn by heart:
`tailcut sim-random` draws new workloads on every run, and names those where a simpler policy does better.

## Choices
- **A run is a number of queries, not of seconds.** The fleets drawn take from about 50 to 200,000 queries a second. A minute would be
  3,000 queries for one, where a single miss is three times the margin of 0.01%, and 12 million for another. Each gets about 300,000, so
  the margin is 30 queries, and at least 5 s, so that it meets stalls. All five policies get the same arrivals and faults.
- **Load is what the lanes really carry.** The rate allows for the spread, the second speed and crowding. Otherwise "80% busy" with
  crowding would be an overload, which tests admission and nothing else.
- **Each hardship is in a minority.** With all of them at once every policy misses a tenth of its queries, and nothing is ever
  1.5 times worse. Stalls of frontends are the rarest, for the same reason: no policy of a frontend can do anything about them.
- **A test reads the format's own description,** and fails if a key in it is never drawn.
- **`coded` is a rival,** and is mostly `auto` itself. So `auto` seldom *wins* by the same rule, and the count of wins says little.

120 workloads took 22 minutes of CPU, which is under four on six cores.

## The policy of bc3ff6e loses 30 of 120
`tailcut sim-random --seed 640000` at 12c3826. Rows: [065-random-before.jsonl](data/065-random-before.jsonl).
The best rival was `resend` in 17 losses and `hedge` in 13. No promise was broken in the 600 runs.

| Workloads with | lost | of |
|---|--:|--:|
| One lane | 10 | 31 |
| Two speeds | 10 | 33 |
| No spares | 11 | 37 |
| Crowding | 8 | 28 |
| Uneven frontends | 11 | 47 |
| Stalls of the model | 5 | 22 |
| Batches | 2 | 20 |

No one key explains them. The widest gaps were to `hedge`, on fleets with few spares but many idle lanes: seed 640080 is 23% busy, and
`auto` missed 1.7% there against 0.08%, because it spends only what is labelled spare.

## What it does not show
In 26 of the 120, even the best policy missed over 1%. There a loss
needs a gap of half a percent. The draw is simulated, so it has none of [what the simulator leaves out](024-the-simulator.md).

## `plan` counts servers
It used to add spares to the workload's `servers`, so its best possible answer was "none", however many of those were idle. It now
bisects on the whole fleet, from one server to twice the file's. `benchmarks/matrix.py --servers` lays fleets out in the same way, for the
chart of misses against servers.
