# The first figures

*Its figures were replaced by those of [136](136-the-figures-on-one-machine.md).*

*This entry's `benchmarks/soak.py` is in commit `bdabc1f`.*

This was the benchmarks page of release 0.1, and is kept whole. Its runs charged a parity query as one inference, which
[flattered them](064-an-honest-benchmark.md), and its commands are that release's. [BENCHMARKS.md](../BENCHMARKS.md) has the present results.

The main number is **missed**: the share of queries with no answer by the 60 ms deadline, refusals included. **Good** is the
share answered on time with the model's own label, so guessing cannot improve it. **Work** is inferences per query.
A small model really runs on CPU, and an injected delay stands in for an accelerator's time.

Figures are from real processes unless they say simulated, as the median (and range) of three seeds. Every answer was checked,
and **no benchmark of tailcut broke a promise**. No run was dropped: `benchmarks/results` in commit `bc3ff6e` has them, apart from the
alternating ones, which are given in full where they are used. They are of `f95f7dc`, the last commit to change what a node does.
A † marks `f65ff14`, which differs from it only in draining and in a photo's deadline.

![Share of queries that missed a 60 ms deadline, by policy](data/079-missed.svg)

## Targets for `auto`
| [workload](../workloads) | missed, target | missed, % | other targets | |
|---|--:|--:|---|---|
| `calm` | the floor | 0 | | |
| `slice` | 0.01% | 0.0003 (0 to 0.0035) | Good 99.995% (target 99.95), reconstructed 0.21% (0.5), p99.9 46.4 ms (50), work 1.25 (1.28), late 0 (0.002%), p50 within 0.1 ms of `plain` (1). Better than every rival on the same servers in good, and under a hundredth of their best in missed (a fifth) | met |
| `storm` | 0.05% | 0.0174 (0.0149 to 0.0194) | | met |
| `night` | 0.02% | 0 (0 to 0.0047) | No query waits for its group: p50 is 32.7 ms, as at peak | met |
| `uneven` | 0.02% | 0.0008 (0.0008 to 0.0012) | Worst frontend 0.007% (0.1) | met |
| `rack-loss` | 0.03% | 0.0129 (0.0005 to **0.123**) | Worst second 0.77% (1), and 7.4% in the worst run | met in two runs of three |
| `rollout` | 0.03% | 0.0170 (0.0012 to **0.110**) | Worst second 0.96% (1), and 6.7% in the worst run. The rollouts took 12 to 13 s | met in two runs of three |
| `fast-model` | 0.005% | 0 | None reconstructed (0.02%), work 1.00 (1.05) | met |
| `overload` | | | 9,066 answers in the surge's worst second (8,400), normal in the first second after (1 s). Half of the refusals took under 0.2 ms, 99% under 11 ms | met |
| [`kestrel-quarter`](#kestrels-size), one machine | 0.02% | 0.0011 (0.0007 to 0.0071) | | met, on a quiet host |
| [`kestrel`](../benchmarks/kestrel.md), quiet machines, earlier code | 0.1%, aim 0.01% | 0.0034 (0.0024 to 0.021) | Six runs | met |
| ... noisy machines † | | 0.075 (0.043 to 0.084) | The floor was 0.062% | met, but not the aim |
| ... noisier machines | | 0.17 (0.114 to 0.253) | Four runs. The floor was 0.35% | **missed** |
| [`kestrel-bad-day`](../benchmarks/kestrel.md), one run † | 0.1% | 0.034 | The rollout finished | met |
| [30-minute soak](#memory-over-half-an-hour), one run † | | 0.060 | Servers 53 MB (80), frontends 23 MB (40) | met; **in steps, not flat** |

`rack-loss` and `rollout` ran side by side, and each seed gave both about the same count of late responses, nearly all in one second. So we take
those for the virtual machine's pauses. **They need their cores.** We first ran them and `uneven`, 60 servers each, on only five: they missed
0.45% (0.29 to 0.46), 0.32% (0.16 to 0.99) and 0.0029% (0.0023 to 0.053). The table has the repeat, on 16 cores, or 10 for `uneven`.
At `night`, groups are small and work is 1.46, on servers that are mostly idle. The targets for CPU and photos, not all met, are in [benchmarks/cost.md](../benchmarks/cost.md).

## Every policy, and the peers
On `slice`: 4,800 queries a second, a 32 ms model, and each server frozen 1% of the time. The last two columns are missed % on
`storm` (5% frozen, two servers slow) and `fast-model` (3 ms).

| | servers | missed % | good % | reconstructed % | p50 ms | p99.9 ms | work | `storm` | `fast-model` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Envoy, least request | 30 | 0.339 (0.323 to 0.371) | 99.661 | 0.00 | 34.4 | missed | 1.00 |  |  |
| Envoy, hedging | 30 | 0.320 (0.300 to 0.352) | 99.680 | 0.00 | 34.6 | missed | 1.17 |  |  |
| Envoy, best tuned | 30 | 0.192 (0.187 to 0.220) | 99.808 | 0.00 | 34.7 | missed | 1.22 |  |  |
| Ray Serve | 30 | 0.279 (0.258 to 6.343) | 99.721 | 0.00 | 35.2 | missed | 1.00 |  |  |
| `plain` | 30 | 0.293 (0.293 to 0.296) | 99.707 | 0.00 | 32.5 | missed | 1.00 | 2.481 † | 0.146 † |
| `hedge` | 30 | 0.127 (0.114 to 0.131) | 99.873 | 0.00 | 32.6 | missed | 1.60 | 1.277 † | 0 † |
| `resend` | 30 | 0.080 (0.073 to 0.082) | 99.920 | 0.00 | 32.7 | 54.7 | 1.00 | 0.426 † | 0 † |
| `parm` | 30 | 0.052 (0.035 to 0.059) | 99.436 | 17.15 | 32.7 | 51.2 | 1.24 | 2.341 † | 0.025 † |
| `coded` | 30 | 0.0003 (0 to 0.0007) | 99.995 | 0.20 | 32.5 | 46.3 | 1.25 | 0.026 † | 0 † |
| **`auto`** | 30 | 0.0003 (0 to 0.0035) | 99.995 | 0.21 | 32.6 | 46.4 | 1.25 | 0.017 | 0 |
| `replicate` | 48 | 0.0028 (0 to 0.0038) | 99.997 | 0.00 | 30.8 | 40.0 | 2.00 | 0.011 † | 0 † |

`coded` is `auto` with parity always on. Those two and `replicate` are all at the machine's floor here, and differ only by noise:
at `f65ff14` each had a median of 0.0007%, with one run of `auto` at 0.029% and one of `coded` at 0.045%.
The peers ran earlier, with other seeds, on an AMD EPYC machine: see [journal 137](137-the-rivals-again.md).
Ray's worst run fell in a minute when the host took its CPU, and a run of `auto` beside it, not in this table, missed 0.104%.

## Against the baseline
Commit `f8a2ef6` is the first version that worked. Both ran `auto` in strict alternation on a 32-core AMD EPYC virtual machine, with
seeds 11801 to 11803 and the five workloads side by side.

| | missed %, baseline | now | good %, baseline (median) | now |
|---|--:|--:|--:|--:|
| `slice` | 0.0021, 0.0035, 0.0038 | 0.0003, 0.0007, 0.0017 | 99.932 | 99.993 |
| `storm` | 0.264, 0.316, 0.315 | 0.019, 0.022, 0.021 | 99.247 | 99.946 |
| `night` | 0.0095, 0.0375, 0.0328 | 0, 0, 0 | 99.844 | 99.986 |
| `uneven` | 0.0035, 0.0050, 0.0098 | 0.0006, 0.0008, 0.0142 | 99.899 | 99.991 |
| `fast-model` | 0, 0, 0.0007 | 0, 0, 0 | 97.420 | 100 |

In `overload`, measured earlier, the baseline gave 6,770 answers in the surge's worst second. Two things got worse. A query costs more CPU: on `slice`,
203 us in frontends and 307 in servers, from 166 and 288, and three quarters more at `night`. And `fast-model`'s p99.9 rose from 13 to 22 ms, as it now waits for exact answers.

## Where parity wins, and where it does not
![Queries missed, by inference time, load and kind of stall (simulated)](data/026-sweep.png)

- **Inference under a third of the deadline:** parity is not needed, since there is time to ask again. `auto` turns it off.
- **Half to two thirds:** parity wins. It misses close to what duplicates do, on 30 servers instead of 48.
- **Three quarters:** duplicates win, because healthy inferences run late too.
- **Half-idle servers, or inference that can be aborted:** copying nearly every query gives more right labels, for twice the work.

That is simulated: see [the page of release 0.1](026-where-parity-won-in-release-0.1.md). When losses come together, as in `storm`, the `slots` code
[misses about a quarter of what `parity` does](029-parity-or-slots.md).

## Kestrel's size
**On 48 machines,** 950 processes served 120,000 queries a second. The machines decide the figure, as the first table shows: in turns on the noisiest,
the present code averaged 0.18% and the code that had missed 0.0034% averaged 0.24%. At `f65ff14`, `plain` missed 0.39%, `resend` 0.26% and `parm` 0.125%, against 0.075%.
Power loss, a partition, packet loss and skewed clocks broke no promise.
[benchmarks/kestrel.md](../benchmarks/kestrel.md) has every run, and [the page of release 0.1](047-what-grows-in-release-0.1.md) what grows with the fleet.

**One 32-core machine holds 45% of Kestrel** at 0.1%, and held half in the one run that we made. These are of `c942a36`, which took
[a lock out of the benchmark](063-a-lock-in-the-benchmark.md). With that lock, 40% missed 1.07%.

| share of Kestrel | queries/s | processes | missed, % | cores busy |
|---|--:|--:|--:|--:|
| 25%, `kestrel-quarter` | 30,000 | 238 | 0.0007, 0.0071, 0.0011 | 47% |
| 40% | 48,000 | 380 | 0.0010 | 76% |
| 45% | 54,000 | 428 | 0.018, 0.097, 0.0009 | 86% |
| 50% | 60,000 | 475 | 0.019 | 90% |

CPU is what runs out next, at 450 us a query before the clients. We tried no larger share. The host stole under 0.1% of the CPU, and that matters:
with 4% to 31% stolen, and the lock still in, the quarter [missed 1% to 41%](048-fewer-wake-ups.md#what-we-guessed-wrong).
The larger shares are `kestrel-quarter.toml` with its servers, frontends, racks and rate scaled up.

**Simulated** ([how close that is to real processes](024-the-simulator.md)), on one core each:

| | missed, target | missed, % | wall time, s (target) | peak memory | |
|---|--:|--:|--:|--:|---|
| `kestrel` | 0.005% | 0.0007 (0.0005 to 0.0007) | 51 (120) | 26 MB | met |
| `kestrel-bad-day` | 0.02% | 0.0006 (0.0005 to 0.0007) | 77 to 161 | 29 MB | met |
| `kestrel-tenfold` | 0.005% | 0.0009 (0.0007 to 0.0010) | 503 to 519 (600) | 142 MB | met |

## Memory over half an hour
`slice`'s traffic and stalls, 8.6 million queries. Every five minutes: two servers killed, two slowed and one cut off, a rack and a
frontend frozen, a member of etcd killed, and a rollout. Resident MB of the median (largest) process:

| minute | 0.5 | 5.5 | 10.5 | 15.5 | 20.5 | 25.5 | 30 |
|---|--:|--:|--:|--:|--:|--:|--:|
| frontends † | 17.7 (17.9) | 18.3 (20.5) | 18.9 (20.6) | 19.1 (20.7) | 19.2 (22.6) | 21.2 (22.7) | 21.3 (23.0) |
| ... of which heap | 2.7 (2.9) | 3.5 (5.0) | 3.8 (5.5) | 3.9 (5.5) | 4.0 (6.0) | 4.7 (6.0) | 5.5 (6.4) |
| servers † | 47.6 (48.1) | 49.4 (51.4) | 50.4 (51.9) | 50.7 (52.2) | 50.9 (52.4) | 51.3 (53.0) | 51.4 (53.0) |

A frontend steps up by 3 MB the first time that it is frozen, as its clients open more connections, and the median follows as more of them have been.
[That is not a leak](049-the-creep-that-was-not-a-leak.md): after 97 freezes the largest heap was 6.5 MB. Servers
[give a model's memory back](043-memory-that-was-not-given-back.md), and gained 0.7 MB in the second quarter of an hour.
This run had four cores of a busy machine, and 97% of its misses were late responses. Two earlier ones missed 0.023% and 0.016%.

## How many spares do I need?
```console
$ tailcut plan workloads/slice.toml --seed 7101
Spares to add to 24 servers to miss at most 0.1% at 60 ms (simulated, worst of 3 seeds)

policy       spare servers     missed       good
auto                     2    0.0735%   99.9213%
coded                    2    0.0735%   99.9213%
parm                     4    0.0947%   99.0168%
plain         more than 24    0.3333%   99.6667%
hedge                    9    0.0921%   99.9079%
resend                  13    0.0947%   99.9053%
replicate               24    0.0007%   99.9993%
```
`resend` misses about 0.1% however many spares it has, so its count is luck: an earlier commit scraped in with none. At Kestrel's size, on real machines, it missed 0.26%.

## Remake it
```sh
make build
run="benchmarks/matrix.py run --seeds 11601,11602,11603 --out runs/mine.jsonl"
$run slice storm fast-model                                     # all seven policies: 75 minutes
$run calm night uneven rack-loss rollout overload kestrel-quarter --policies auto
$run kestrel kestrel-bad-day kestrel-tenfold --policies auto --mode sim --jobs 3

git worktree add ../baseline f8a2ef6 && make -C ../baseline build
$run slice storm night uneven fast-model overload --policies auto \
    --binary ../baseline/.venv/bin/tailcut --commit baseline

benchmarks/matrix.py table runs/mine.jsonl
benchmarks/soak.py --seed 11401 --out runs/soak.jsonl
benchmarks/matrix.py run lean --servers 18,20,24,30,36,48 --seeds 11601,11602,11603 --out runs/servers.jsonl
.venv/bin/python benchmarks/chart.py runs/servers.jsonl
```
Unless said otherwise, runs were on a 32-core Intel Xeon virtual machine that had other work on other cores. Fleets of 30 servers had 5 or 6 cores
of their own, the soak 4, `overload` 16, and shares of Kestrel the whole machine. [docs/benchmarking.md](../docs/benchmarking.md) says how the load and faults are made, and what is checked.

The rows for [every policy](data/079-policies.jsonl), for [what one machine holds](data/079-one-machine.jsonl) and for [the soak](data/079-soak.jsonl) are beside this entry.
