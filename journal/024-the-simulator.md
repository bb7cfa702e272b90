# A simulator that runs the real core

Tuning a policy takes thousands of runs. A real one takes over a minute on eight quiet cores, and the machine's own pauses
blur its few misses. A separate model of the policy would be quick, but would drift from the code and find none of its bugs.
So the core does no I/O and is handed the time, and `tailcut sim` is a second driver for it. We built no other kind.
A minute of `slice` takes it a few seconds.

**Tensors are replaced by numbers.** A query is a random number, and a model multiplies it by its version's constant. A correct
decode is then exact, and one that mixed groups or versions is noise, so every promise is checked without running a model.
That makes 400 random fault schedules cheap enough for `make test`.

## Does it agree with real processes?
The bar was 2 ms at p99 and a factor of 2 on missed. Both get the same arrivals and faults. Medians of seeds 7101 to 7103:

| | | missed %, real | simulated | p99 ms, real | simulated |
|---|---|--:|--:|--:|--:|
| `slice` | `plain` | 0.329 | 0.327 | 42.3 | 41.5 |
| | `parm` | 0.070 | 0.062 | 43.5 | 42.7 |
| | `auto` | 0.0021 | 0.0014 | 42.0 | 41.3 |
| `storm` | `plain` | 2.47 | 2.48 | missed | missed |
| | `parm` | 2.45 | 2.45 | missed | missed |
| | `auto` | 0.020 | 0.019 | 46.5 | 46.2 |

It meets both, though on `storm` the p99 of `plain` and `parm` is a missed query either way, which tests little.

```sh
benchmarks/matrix.py run slice storm --policies plain,parm,auto --seeds 7101,7102,7103 --mode sim --out runs/a.jsonl
```

## What it does not model
- **CPU time and the machine's pauses.** No simulated response here was late. Real `calm` missed up to 0.025% with no fault at all,
  and [at full size](067-kestrel-at-release-0.1.md) `auto` missed 2 to 18 times the forecast on quiet machines, and up to about 200 times on noisy ones. Below about 0.01%, read it as a lower bound.
- **The network,** beyond delay in order: no lost packets, no bandwidth, no pause of a whole host. At full size `resend` missed
  twice its forecast.
- **The control plane.** Membership is fixed, etcd never fails, and a rollout is a timetable.
- **The drivers:** HTTP, photos, sockets and batching. Their bugs need real processes to show.
- **Which images are hard.** A reconstruction is right with the bundle's measured agreement, 95%. The popular images of real runs
  do better, so simulated `good` is a little low: 99.927% against 99.945% on `storm`.
