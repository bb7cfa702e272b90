# Kestrel at full size, up to release 0.1

*Its figures were replaced by those of [128](128-the-last-series.md).*

These are all the runs from before TLS, the honest cost of parity and the planner. "The final code" is that release's.
[benchmarks/kestrel.md](../benchmarks/kestrel.md) has the present results.

120,000 queries a second, on 750 servers and 200 frontends: 950 real processes on 45 machines, with a three-member etcd on three more.
The target is at most 0.1% missed, and the aim is 0.01%.

**The final code, `f95f7dc`, missed 0.11% to 0.25% in four runs of `kestrel.toml` on noisy machines, so all four were over the target.**
The older `556d048`, taking turns with it on the same machines, missed 0.05% to 0.54%. On quiet machines that same older commit had missed 0.003% to 0.021%.
So the machines decide this figure, and we have no full-size run of the final code on quiet ones.
In all 36 runs, 270 million queries, every answer was checked and no promise was broken. In all of them a rack's servers
[shared a lock](063-a-lock-in-the-benchmark.md) that the benchmark has since dropped.

| machines | commit | runs of `kestrel.toml` | missed | with no faults | met the target | met the aim |
|---|---|--:|--:|--:|--:|--:|
| [Noisy](#two-commits-on-the-same-machines) | `f95f7dc` | 4 | 0.114-0.253% | 0.351% | 0 | 0 |
| The same | `556d048` | 4 | 0.052-0.536% | | 1 | 0 |
| [Less noisy](#the-runs-at-f65ff14) | `f65ff14` | 3 | 0.043-0.084% | 0.062% | 3 | 0 |
| [Quiet](#earlier-runs) | `30ce5c2`, `556d048` | 6 | 0.0024-0.021% | 0.010%, 0.004% | 6 | 4 |

The demo's model really runs on CPU, and an injected 32 ms stands in for an accelerator. Clients run on their frontends' machines, so
there is no network between those two. This is every full-size run that we made; [067-kestrel.jsonl](data/067-kestrel.jsonl) has more of each.

A run has 7.2 million measured queries, or 10.8 million on the bad day. "Forecast" is `tailcut sim` on the same commit, given the measured
round trip. "Worst host" is the share of the run's misses that fell on one of the 15 frontend machines. "Stolen" is the CPU time
that a machine lost to its neighbours.

## Two commits on the same machines

`f65ff14` had missed about 20 times what `556d048` did, on other machines. To tell the code from the machines we ran the old and the final commit
in turns, in the order below, which we fixed beforehand. "Median host" is the missed share on the middle one of the 15 frontend machines.

| | commit | seed | **missed** | forecast | good | median host | worst host | its stolen | us a query, frontends | servers |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| No faults | `f95f7dc` | 11700 | **0.351%** | 0 | 99.648% | 0.0018% | 88% | 29% | 138 | 236 |
| `kestrel.toml` | `556d048` | 11701 | **0.536%** | | 99.454% | 0.0090% | 80% | 19% | 135 | 249 |
| | `f95f7dc` | 11701 | **0.212%** | 0.0013% | 99.779% | 0.0130% | 83% | 18% | 137 | 240 |
| | `f95f7dc` | 11702 | **0.114%** | 0.0013% | 99.877% | 0.0244% | 54% | 32% | 143 | 248 |
| | `556d048` | 11702 | **0.126%** | | 99.865% | 0.0096% | 85% | 41% | 140 | 248 |
| | `556d048` | 11703 | **0.232%** | | 99.758% | 0.0024% | 74% | 42% | 139 | 246 |
| | `f95f7dc` | 11703 | **0.253%** | 0.0012% | 99.739% | 0.0032% | 50% | 5% | 139 | 239 |
| | `f95f7dc` | 11704 | **0.122%** | 0.0015% | 99.869% | 0.0158% | 44% | 20% | 139 | 238 |
| | `556d048` | 11704 | **0.052%** | | 99.939% | 0.0056% | 64% | 5% | 137 | 241 |

**The machines are enough to explain the rise.** With no change to its code, `556d048` went from a median of 0.004% to 0.18%. Here it averaged 0.24% and
the final code 0.18%, and each won two of the four pairs. The final code's run with no faults missed more than any of its runs with them.
Its CPU time for a query is within 4% of the old code's in every pair.

**A small regression is not ruled out.** One commit's runs differ by up to ten times, which would hide one. And the final code's median host missed more
in all four pairs, by 1.3 to 2.8 times. We chose that measure after seeing the runs, and four pairs agree by chance one time in eight.
The simulator shows none in the core. Over 30 seeds of `kestrel-quarter` with 0.5, 2 and 3 ms of jitter, the old code missed 0.0012%, 0.0055% and 0.063%,
and the final 0.0014%, 0.0053% and 0.064%.

Before the first run we measured stolen CPU and ping under a synthetic load for 25 s, and kept the quietest 15 of 18 frontend machines and 30 of 34 racks.
None that we kept lost over 2% then, but in every run some frontend machine lost 17% to 42%. We changed none after that.
A round trip took 1.0 ms at best (p1), 1.7-1.9 ms at the median and 10-19 ms at p99.

## The runs at `f65ff14`

`f95f7dc` differs from this commit only in draining and in photos' deadlines. Here "stolen" is the most that any one machine lost.

| | seed | **missed** | forecast | good | p99.9, ms | forecast | rebuilt | worst second | worst host | stolen, frontends | stolen, racks |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| No faults | 11501 | 0.062% | 0 | 99.937% | 54.2 | 46.0 | 0.02% | 1.00% | 89% | 5.8% | 14% |
| **`kestrel.toml`** | 11502 | **0.043%** | 0.0011% | 99.948% | 54.0 | 48.2 | 0.30% | 0.72% | 68% | 7.8% | 22% |
| | 11503 | **0.075%** | 0.0017% | 99.915% | 57.8 | 48.2 | 0.34% | 0.81% | 76% | 11.7% | 37% |
| | 11504 | **0.084%** | 0.0012% | 99.905% | 58.0 | 48.2 | 0.37% | 1.91% | 52% | 11.8% | 40% |
| ... with `plain` | 11505 | 0.388% | 0.374% | 99.612% | missed | missed | 0 | 0.86% | 10% | 9.5% | 28% |
| ... with `resend` | 11506 | 0.255% | 0.151% | 99.745% | missed | missed | 0 | 0.94% | 12% | 11.5% | 17% |
| ... with `parm` | 11507 | 0.125% | 0.090% | 99.372% | missed | 55.5 | 17.3% | 0.75% | 24% | 1.8% | 30% |
| **`kestrel-bad-day.toml`** | 11508 | **0.034%** | 0.0015% | 99.956% | 55.1 | 48.2 | 0.42% | 0.43% | 55% | 2.1% | 38% |
| Partition, then packet loss | 11509 | 0.079% | | 99.899% | 57.9 | | 0.76% | 0.81% | 44% | 2.1% | 46% |
| Power and clocks | 11510 | 0.059% | 0.0016% | 99.932% | 55.4 | 48.2 | 0.31% | 0.74% | 39% | 3.5% | 15% |

The median answer took 33.9 to 35.0 ms (forecast: 34.2 to 34.3). Work was 1.25 to 1.26 inferences a query, against 1.00 for `plain` and `resend` and 1.24
for `parm`, all on the same 750 servers. On the bad day the rollout finished in 12.5 s, though a rack died in the middle of it.

**The run with no faults missed about as much as those with them.** One frontend machine had 89% of its misses, and 52% to 76% of those in the three runs of
`kestrel.toml`. It lost only 1% or less to its neighbours, so `stolen` does not show it. But in those four runs it had 28 seconds with 100 misses or more,
and in each a separate ping from it rose to between 14 and 77 ms, against a peak of 5 to 9 ms in a usual second.
The other 14 machines missed 0.007% with no faults, and 0.015% to 0.044% in the three runs.

### Faults of the machines, at peak

The table's last two runs are on top of `kestrel.toml`'s own faults. **There were 0 violations, and no process crashed.** Seconds with
hundreds of misses came with no faults too, so these counts include the machines' noise.

| | what happened |
|---|---|
| Partition | Three racks and a member of etcd were cut off for 10 s: 396 misses in that time. |
| Packet loss | One rack lost 10% of what it sent, for 15 s: 26 misses a second. Then every machine lost 1%, for 12 s: 274 a second, or 0.23%, which is over the target. Four of those seconds had 526 to 966, and the rest 53 to 79. |
| Power | A rack's machine went silent and lost power at 16 s, and its servers never came back. etcd's leader lost power at 26 s, for 20 s. Those two seconds had 26 and 152 misses. |
| Clocks | 39 of the 48 machines, etcd's among them, had their clocks stepped by 30 or 60 minutes either way at 8 s, and back at 52 s. Those two seconds had 0 and 199 misses. |

The simulator has no packet loss and no partition of that shape, and its forecast for power has only the lost rack.
The rack that lost power took its record along, which held only its CPU time and its count of inferences.
We did not cut the power of a frontend machine, since its clients and their evidence would go with it.

### The machines

Virtual machines on shared AMD EPYC hosts, with 4 GiB a core. Their speeds differ by up to a factor of two, and vary between runs.
Before the first run we measured stolen CPU on 18 frontend machines for 20 s, and kept the 15 quietest. We changed none after that.

| in `kestrel.toml` | machines | cores each | each ran | busy, stolen included | stolen |
|---|--:|--:|---|--:|--:|
| Racks | 30 | 4 | 25 servers | 36-80% | 0-40% |
| Frontends | 15 | 8 | 13 or 14 frontends and their clients | 33-56% | 0-12% |
| etcd | 3 | 2 | one member | 8-36% | 0-20% |

A query cost 145-151 us in frontends and 250-252 us in servers, the model, parity and pulses included. The largest frontend held 20 MB
and the largest server 49 MB. In every run, all 950 were ready within 1.9 s of being started together.

The network is a tunnel in user space, and slow for a data centre. Under `kestrel.toml` a round trip took 1.0 ms at best (p1), 2.0-2.2 ms at the median,
9-12 ms at p99 and 17-23 ms at p99.9. Nothing was encrypted by tailcut.

## Earlier runs

These 17 had the same layout, on other machines. Six runs of `kestrel.toml` missed a median of 0.0034%: all met the target, and four met the aim.
Here "stolen" covers racks and frontends together.

| | commit | seed | **missed** | forecast | good | p99.9, ms | forecast | rebuilt | worst second | worst host | stolen |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| No faults | `30ce5c2` | 101 | 0.0104% | 0 | 99.988% | 49.0 | 45.6 | 0.04% | 0.13% | 61% | 14.1% |
| | `556d048` | 115 | 0.0040% | 0 | 99.996% | 46.0 | 45.5 | 0.01% | 0.21% | 87% | 1.3% |
| **`kestrel.toml`** | `30ce5c2` | 102 | **0.0024%** | 0.0009% | 99.990% | 47.5 | 47.6 | 0.26% | 0.04% | 21% | 2.5% |
| | | 103 | **0.0026%** | 0.0014% | 99.990% | 47.6 | 47.6 | 0.26% | 0.02% | 15% | 0.3% |
| | | 104 | **0.0110%** | 0.0006% | 99.981% | 47.9 | 47.6 | 0.26% | 0.47% | 73% | 0.6% |
| | `556d048` | 111 | **0.0027%** | 0.0012% | 99.990% | 47.9 | 47.6 | 0.26% | 0.04% | 40% | 4.5% |
| | | 112 | **0.0042%** | 0.0011% | 99.988% | 47.9 | 47.6 | 0.26% | 0.12% | 49% | 3.7% |
| | | 113 | **0.0212%** | 0.0012% | 99.971% | 48.3 | 47.6 | 0.26% | 1.12% | 88% | 2.4% |
| ... with `plain` | `30ce5c2` | 104 | 0.396% | 0.365% | 99.604% | missed | missed | 0 | 0.64% | 10% | 0.7% |
| ... with `resend` | | 104 | 0.283% | 0.135% | 99.717% | missed | missed | 0 | 1.28% | 25% | 2.1% |
| ... with `parm` | | 104 | 0.094% | 0.073% | 99.408% | 56.4 | 53.0 | 17.2% | 0.52% | 14% | 1.1% |
| **`kestrel-bad-day.toml`** | `30ce5c2` | 105 | **0.0181%** | 0.0010% | 99.975% | 48.0 | 47.6 | 0.26% | 0.80% | 89% | 1.4% |
| | `556d048` | 114 | **0.0036%** | 0.0012% | 99.989% | 48.0 | 47.6 | 0.26% | 0.09% | 33% | 3.4% |

The median answer took 33.4 to 34.0 ms (forecast: 33.8). Work was 1.25 inferences a query, against 1.00 for `plain`, 1.01 for `resend` and 1.24
for `parm`, all on the same 750 servers. On the bad day the rollout finished in 12.9 and 12.8 s, though a rack died in the middle of it.

**Most of what the forecast lacks is there with no faults at all.** The worse runs each have a bad second or two on one frontend
machine: with seed 113, 1,340 of the 1,525 misses. A separate ping from that machine rose to 41 ms in that second, for about a quarter
of it. When all of a frontend's servers are late at once, its parity queries are too, so it refuses in time and that is all it can do.
The ping rose in three of the four other such seconds that we looked at, and the fourth we could not line up. It was not yet running at `30ce5c2`.

### Earlier faults of the machines

Each is on top of `kestrel.toml`'s own faults, at `4936a24`. **There were 0 violations, and no process crashed.**

| | seed | missed | forecast | good | what happened |
|---|--:|--:|--:|--:|---|
| Power | 109 | 0.0095% | 0.0013% | 99.983% | A rack's machine went silent and lost power at 16 s, and its servers never came back. etcd's leader lost power at 26 s, for 20 s. Those two seconds had 2 and 4 misses. |
| Partition | 106 | 0.076% | | 99.916% | Three racks and a member of etcd were cut off for 10 s: 207 misses in that time. Later a frontend machine was cut off for 10 s with three racks and a member. Its frontends refused about a tenth of their queries for five seconds, until they had found those racks. |
| Packet loss | 107 | 0.015% | | 99.969% | One rack lost 10% of what it sent, for 15 s: 7 misses a second. Then every machine lost 1%, for 12 s: 55 misses a second, or 0.05%. |
| Clocks | 108 | 0.0085% | 0.0014% | 99.984% | Four in five machines, etcd's among them, had their clocks stepped by 30 or 60 minutes either way, and back 30 s later. Neither step shows. |

### The earlier machines

| | machines | cores each | each ran | busy, `kestrel.toml` | of which, in cores |
|---|--:|--:|---|--:|---|
| Racks | 30 | 4 | 25 servers | 31-66% | servers 0.85, network 1.0 |
| Frontends | 15 | 8 | 13 or 14 frontends and their clients | 30-49% | frontends 1.0, clients 0.3, network 1.4 |
| etcd | 3 | 2 | one member | 2-4% | |

A query cost 126-130 us in frontends and 192-216 us in servers, the model, parity and pulses included. The largest frontend held 21 MB
and the largest server 50 MB. All 950 were ready 1.1 s after they were started together; [the page of release 0.1](047-what-grows-in-release-0.1.md) has etcd's side of that.

Under load a round trip took 0.8 ms at best (p1), 1.4 ms at the median,
4 ms at p99 and 7-14 ms at p99.9. Single ones took up to half a second.

Seeds 101 and 102 had 8 cores in 11 of the racks. We had spare machines and changed frontend machines twice: after seed 102, the two
that had lost most to their neighbours, and after the runs at `30ce5c2`, the one that had the bad seconds of seeds 104 and 105.

## Noisy machines miss, whatever the policy

We first ran a fifteenth of Kestrel for 20 s at a time, at an earlier commit, on a few 4-core machines. Some had very busy neighbours:

| the machines | stolen | missed, each run |
|---|--:|---|
| Both frontend machines noisy | 20-67% | 14%, 30%, 55%, 54%; `plain` 11% |
| Both server machines noisy | 19-66% | 28%, 60% |
| One of two frontend machines noisy | 30-46% | 2.0%, 7.7%; `plain` 7.7%; `resend` 12%. With `auto`, the quiet one missed none. |
| All frontends on one quiet machine, 71% busy | 1.7% | 0.04% |

There were no violations there either. One frontend machine like those can by itself put the whole fleet over its target,
as it did [at full size](#two-commits-on-the-same-machines). Give frontends dedicated cores.

## Repeat it

[docs/benchmarking.md](../docs/benchmarking.md#splitting-a-run-over-hosts) explains these. Use `kestrel-calm.toml` for the floor, and add `--policy` for the rivals.

```sh
RUN="workloads/kestrel.toml --seed 11701 --start-at $START --store etcd://$ETCD --out runs/a"
tailcut bench $RUN --part racks:$I/30 --host $(hostname) --insecure    # on each of 30 hosts
tailcut bench $RUN --part frontends:$I/15                              # on each of 15 hosts
tailcut check records/*.bin                                            # with all 45 records: 35 MB, 9 s
tailcut sim workloads/kestrel.toml --seed 11701 --round-trip-ms 1.0 --jitter-ms 0.5
```
