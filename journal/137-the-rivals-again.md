# The rivals again: real inference, Envoy and Ray Serve

*The figures for Envoy and Ray Serve were replaced by [146](146-the-final-figures.md).*

**The problem.** The peers had only met release 0.1, and only on 30 servers. `photos.toml` had [missed 5% to 16%](097-a-photos-way.md)
with a deadline too short for the machine, and `auto` had not been set beside `resend` and `plain` there.

**The method.** One series at `023b377`, on a 32-core AMD EPYC virtual machine. Its seeds and order were fixed beforehand, and it had 22 minutes, so
runs were shortened. Every run that began is here, none was repeated, and none broke a promise. The peers needed no change for inputs that never repeat.

| | seeds | a run | cores | rows |
|---|---|--:|---|---|
| `photos` | 137101 to 137105 | 20 s | 18 | [real-inference.jsonl](data/137-real-inference.jsonl) |
| `slice` | 137201 to 137203 | 20 s | peers 18, tailcut 9, side by side | [peers.jsonl](data/137-peers.jsonl) |
| `lean` on 20, 24 and 30 | 137301 to 137303 | 15 s | the same | [servers-real.jsonl](data/137-servers-real.jsonl) |

On `slice`, Envoy with hedging missed 0.21%, Ray 0.35% and `auto` 0.0010%. Time ran out on `lean`: Envoy had the first two seeds, and Ray the first, and the second on 20 servers.

## Real inference
EfficientNet-Lite0 on 15 one-lane servers, with ImageNet photos sent as tensors, each one new. JPEG decoding is not in it.

**Scaling.** The file asks for a deadline of 2.3 times the model's median. We first played it without faults under `plain`, at 550 a second (seed 137000),
and read eight servers' `run_seconds_sum` so often that it grew by one job at a time, as the histogram's buckets are 5 ms wide. Of 1,618 jobs the median took
**11.97 ms** (p10 10.3, p90 13.8, p99 17.5). So the deadline became **27.5 ms**, and the rate 550 x 11 / 11.97 = **505 a second**.

```sh
benchmarks/matrix.py run photos --policies auto,resend,plain --seeds 137101,137102,137103,137104,137105 --out runs/photos.jsonl \
    --options="--bundle BUNDLE --data PHOTOS --set duration_s=20 --set deadline_ms=27.5 --set traffic.qps=[[0,505]]"
```
We also rotated which policy went first. Missed in percent, with the count, of about 10,200 queries a run:

| seed | `auto` | `resend` | `plain` |
|---|--:|--:|--:|
| 137101 | 0.079 (8) | 0.92 (93) † | 0.28 (28) |
| 137102 | 0.039 (4) | 0.37 (38) | 0.40 (41) |
| 137103 | 0.039 (4) | 0.068 (7) | 0.27 (28) |
| 137104 | 0.020 (2) | 0.069 (7) | 0.32 (32) |
| 137105 | 0.060 (6) | 0.070 (7) | 0.34 (34) |
| **Median** | **0.039** | **0.070** | **0.32** |
| Good, % | 99.941 | 99.930 | 99.683 |
| Cost | 1.01 | 1.04 | 1.00 |

- **0.1% is met** in all five runs, and **a fifth of `plain`'s** by the medians (0.12). Seed 137101 alone is over a fifth, at 0.29.
- **Half of `resend`'s is missed** by the medians, at 0.56: four queries against seven, too few to settle it. `auto` missed less on every seed, and 24 in all
  against 152, but 131 of those fell in two runs.

† Another job took about 14 cores, some of them ours, for a few seconds of this run, so it is not a fair one. Without that seed the sums are 16 and 59.
The same job ran during the scaling and the start of `auto`'s first run, and may have lengthened the deadline. But the quiet runs of `plain` took 11.6 to 12.2 ms of
server CPU a query, which agrees with the median. During `resend`'s 0.37% we saw other jobs take a core at most.

## What release 0.1 did beside the peers
`slice.toml` for its full 60 s at `4d9aa23`, with images that repeated. Seeds 4101 to 4103, with Envoy on 16 cores, Ray on 22 and `auto` on 10
([rows](data/137-peers-release-0.1.jsonl)). The two plainer settings of Envoy were not run again.

| | missed % | good % | p50 ms | p99.9 ms | work |
|---|--:|--:|--:|--:|--:|
| Envoy, least request | 0.339 (0.323 to 0.371) | 99.661 | 34.4 | missed | 1.00 |
| Envoy, hedging | 0.320 (0.300 to 0.352) | 99.680 | 34.6 | missed | 1.17 |
| One Envoy for all frontends, with hedging and 5 ms health checks | 0.192 (0.187 to 0.220) | 99.808 | 34.7 | missed | 1.22 |
| Ray Serve, with HAProxy | 0.279 (0.258 to 6.343) | 99.721 | 35.2 | missed | 1.00 |
| **tailcut `auto`** | **0.0017** (0.0014 to 0.1041) | **99.994** | 32.8 | 46.7 | 1.25 |

The worst runs of Ray and `auto` are the same minute, when the host took 7 to 9% of the machine's CPU time (0.5% or less in
all other runs). Every answer of every system was right. That Ray run also counts 8 violations: queries due in its last
0.2 s that got no response. The likely cause is ours, since `bench` then left a peer's servers frozen at the end.

### Where Envoy did as well
One 18 s run each (commit cf0c3c0, the tuning seed, ten cores), so take these as rough. Missed, in percent:

| | `fast-model` (3 ms) | `storm` |
|---|--:|--:|
| Envoy, least request | 0.257 | 2.94 |
| Envoy, the best of four other settings | 0.002 (one Envoy, hedging at 10 ms) | 2.24 (one Envoy, health checks) |
| tailcut `auto` | 0 | 0.021 |
