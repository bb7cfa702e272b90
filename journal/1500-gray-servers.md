# 1500. Gray servers, and fewer heartbeats

`kestrel` missed 2.4% to 3.4% on shared machines, over half of it as `slow_model`. `workloads/noisy.toml` has the same trouble on one machine: a slow rack, and short gaps on all the others.
Figures are simulated, as missed %, and are means of seeds 1 to 4 unless they say otherwise. Runs of one seed differ by about 0.03 at 4 ms, so small gains here are doubtful.

## The simulator first
It gained `[network]`, `stalls` with a `count`, and a cost for each packet and each event of a frontend. It also had two faults. A request's time ran from when a paused frontend read it, and any pause during a query
made its miss `frontend_pause`: 70% of `noisy`'s, where 7% were.

`kestrel-shared.toml` was fitted by eye to the real runs. With the old core it gives 1.7% missed, 4.1% rebuilt and a median of 40 ms, against 2.4% to 3.4%, 2.7% to 3.1% and 39 to 40 ms. So it is too kind.

## Why the slow rack stayed
A job is overdue at the median plus twice the way to the 95th percentile. With a sixth of the servers slow, that percentile was theirs. Without that rack, the old core missed 0.26 at 4 ms and 0.033 at 0.2 ms (seed 1), which was the most that avoiding it could give.

Now each link keeps a mean of its answers' lateness, averaged with its rack's and taken from the median link's. Past a fifth it counts as a delay in routing, so the server is still used when the others' queues are longer.

| Each on top of those above | 4 ms | 0.2 ms | Heartbeats a query, 0.2 ms |
|---|--:|--:|--:|
| Before (seed 1) | 2.37 | 0.106 | 4.2 |
| Gray servers are left, with a first try at fewer heartbeats (seed 1) | 0.29 | 0.034 | 0.94 |
| The same, four seeds | 0.36 | 0.076 | 0.94 |
| A job's patience has two round trips, not one | 0.33 | 0.079 | 0.93 |
| Heartbeats cost four times as much | 0.33 | 0.068 | 0.54 |
| Redundancy fills servers to 86%, not 90% | 0.31 | 0.061 | 0.57 |
| The first 12 links are preferred | 0.29 | 0.056 | 0.54 |
| Heartbeats as below, and 84% | 0.29 | 0.056 | 0.30 |

Duplicates on twice the servers miss 0.25 and 0.049, and 0.094 at 4 ms with no slow rack, which is about the floor that the frontends' own gaps set. Of the rest at 4 ms, two thirds are groups that lost two jobs.

## Heartbeats
Short gaps set off alarms, alarms raised the measured risk, and that bought quicker heartbeats and more re-sends. A heartbeat's price now grows with the false alarms for each real stall.
A query that is covered at once, and has the slowest heartbeat anyway, needs only one: after that no re-send could be in time. Routing prefers a server whose next output will do for it. On `slice` that took 1.00 a query to 0.47, and then to 0.20.

## What failed
- **One timed heartbeat for every plan.** `crowded` went from 0.12 to 0.28, `small-pods` from 0.0035 to 0.042 and `storm` from 0.007 to 0.021. Heartbeats also keep new jobs from a stalled server and carry its load, and the planner's odds know of neither.
- **An acknowledgement at once, with a short grace,** to re-send on a slow network: 0.42 to 0.55, against 0.33 with no heartbeats at all. The re-sends fill the servers.
- **Releasing reconstructions earlier, by the frontend's own lateness.** 0.326 to 0.329 against 0.334, and 1.50 to 1.53 against 1.51 on `kestrel-shared`. A paused frontend loses its misses by reading requests late, and not by holding answers. At its strongest it rebuilt 40% more.
- **A flat limit of 84%.** `slice` at 6,400 a second went from 0.002 to 0.020, as groups of four no longer fitted. So up to 0.3 more inference may still fill 90%.
- Routing by servers' own `busy`, lowering the allowance when savings run out, and calling a turned-away job queued: no gain. 24 links in place of 16: 0.41 against 0.29 (seed 1).
- Lag as a share of a 0.1 ms model's time made servers gray by chance, so it is a share of 10 ms at least. A lag too small for probes never ended on an idle fleet, so it fades.

## At the end
In simulation `noisy` misses 0.24 at 4 ms on its own seed, and 0.29 over four. `kestrel-shared` misses 1.36. A hundred random workloads miss 1.03 times as much as before, by the geometric mean, none 1.5 times plus 0.01, with a quarter fewer messages.
Of the named ones only `storm` is worse on every set of seeds, about 0.010 against 0.007. No one change, switched off, brought it back.

Real processes had five cores that others used too, so `noisy` was cut to 18 servers, 5 frontends and 2,880 a second, for 20 s. Three seeds, in turns:

| | Missed | TCP segments a query | On `slice` |
|---|--:|--:|--:|
| `7f21f53` | 0.56, 0.19, 0.34 | 10.4 to 11.7 | 7.1 |
| Now | 0.17, 0.11, 0.28 | 6.7 to 6.9 | 6.1 |

Of `slice`'s segments 1.2 are bare acknowledgements, three quarters of them between frontends and servers. Behind proxies, with long stalls of frontends, one run missed 1.2. The cores were full, so that says little.
