# The last series at Kestrel's size

*Its figures were replaced by those of [168](168-kestrel-again.md).*

[The results](#every-run) are below as they were published, and [these](data/128-kestrel.jsonl) are their rows: 17 runs at `537aa8c`, seeds 12801 to 12817. Every start succeeded. Client machines had 6 cores, where
[the series before](127-kestrel-before-the-mends.md) had 4. A later change to the quarantine is not in these runs.

**The floor was 0.053%, against 0.0063% before, and we did not find out why.** It was eleven bursts of 150 to 540 misses on eleven machines with almost no stolen time, and
three quarters of those misses fell in pauses of the load generator. We looked three ways:

- `slice` on three of those machines, each alone and with no network, missed 0.04 to 0.11%, nearly all in such pauses.
- A real-time process that slept 5 ms at a time on 86 machines, during the last run, was never 40 ms late. So whole machines did not stop, at least not then. One core may have.
- The same build ran `slice` for 50 s on eight new machines, while we watched the generator's threads. None stalled, and they missed 0, 0, 1, 1, 2, 3, 5 and 33 of 240,000, the last with a tenth of its time stolen.

So it is more likely those machines than the code, but we did not run the old code on them.

**The proxies met the target once in three,** after [five causes were mended](125-why-the-proxies-missed.md): 0.15%, 0.095% and 0.23%, against 2.2 to 2.8%. Then the neighbours got busy,
and the last run missed 2.2% again. In it, 37% of one client machine's time was stolen, and that machine had 37% of the misses. Even the median client machine missed 0.6%.
A proxy adds two wake-ups each way on the caller's machine, and nothing covers those. The later runs also had new inputs or faults, so they do not tell these apart from the noise.

**The first run with machine faults was mistimed** by 16 s, so its loss of power came after the measured minute. We kept it, and ran one more.

## The proxy on one machine, again
No quiet machine was free, so these ran on the series' client machines at their noisiest, seeds 12851 to 12853. [The rows](data/100-clients.jsonl) are at the end of that file.

| | stock client | proxy |
|---|--:|--:|
| `frontend-stalls`, missed % | 0.81, 0.75, 0.62 | 0.077, 0.0024, 0.019 |
| `slice`, missed % | 0.041, 0.11, 0.099 | |
| `work`, on `slice` and on `frontend-stalls` | 1.258, 1.262, 1.258 | 1.256, 1.257, 1.266 |
| `frontend-kills`, queries lost or missed | 244, 222, 372 | 1,306 (15% stolen), 2, 8 |
| Added at 600 queries a second: median, ms | | 0.13, 0.24, 0.14 |
| ... p99, ms | | -0.16, 3.1, 0.29 |
| ... memory, MB | | 14, 14, 14 |

Envoy and saturation were not run again. One try of `frontend-stalls` and `frontend-kills` on four cores of a machine with a load average of 89 missed 13% each (seed 12531).
Simulated `kestrel-everything-stalls` missed 0.0021, 0.0017 and 0.0022% (seeds 12541-12543).

## Every run
In this order, which was fixed beforehand but for the last. The demo's model really runs, and an injected 32 ms stands in for a bigger one. A run has
7.2 million queries, drawn from 2,000 images unless it says otherwise. Stock clients run on their frontends' machines. "Proxies" is
`kestrel-everything-stalls.toml --client tailcut`: frontends freeze as often as servers do, and 200 proxies and their clients run on 24 more machines,
with no encryption from proxy to frontend.

Misses while a client was itself 3 ms or more behind are counted, and the next column leaves them out. "Worst host" is the share of the misses that fell on
one machine's clients, and "stolen" is the CPU time that this machine lost to its neighbours.

| | seed | **missed** | outside clients' pauses | good | reconstructed | `cost` | worst host | its stolen |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The floor: no faults | 12801 | **0.053%** | 0.012% | 99.95% | 0.04% | 1.29 | 14% | 0% |
| `kestrel` | 12802 | **0.047%** | 0.021% | 99.95% | 0.28% | 1.30 | 27% | 10% |
| `kestrel-lean` | 12803 | **0.038%** | 0.011% | 99.95% | 0.33% | 1.03 | 17% | 3% |
| `kestrel-uneven` | 12804 | **0.057%** | 0.024% | 99.93% | 0.33% | 1.33 | 20% | 2% |
| Proxies | 12805 | **0.15%** | 0.077% | 99.84% | 0.42% | 1.32 | 17% | 17% |
| `kestrel` | 12806 | **0.054%** | 0.0077% | 99.94% | 0.36% | 1.33 | 14% | 0% |
| `kestrel-lean` | 12807 | **0.043%** | 0.010% | 99.95% | 0.32% | 1.02 | 25% | 9% |
| `kestrel-uneven` | 12808 | **0.063%** | 0.028% | 99.93% | 0.32% | 1.32 | 27% | 1% |
| Proxies | 12809 | **0.095%** | 0.046% | 99.90% | 0.34% | 1.31 | 16% | 8% |
| `kestrel` | 12810 | **0.048%** | 0.0071% | 99.94% | 0.30% | 1.31 | 26% | 28% |
| `kestrel-lean` | 12811 | **0.074%** | 0.025% | 99.92% | 0.40% | 1.04 | 24% | 16% |
| `kestrel-uneven` | 12812 | **0.057%** | 0.022% | 99.93% | 0.43% | 1.35 | 17% | 0% |
| Proxies | 12813 | **0.23%** | 0.10% | 99.76% | 0.40% | 1.32 | 48% | 31% |
| `kestrel`, every input new | 12814 | **0.079%** | 0.011% | 99.91% | 0.43% | 1.33 | 48% | 25% |
| Proxies, every input new | 12815 | **0.47%** | 0.26% | 99.51% | 0.54% | 1.32 | 22% | 25% |
| Proxies, two machine faults | 12816 | **0.97%** | 0.30% | 99.02% | 0.45% | 1.31 | 59% | 28% |
| Proxies, three machine faults | 12817 | **2.2%** | 0.72% | 97.82% | 0.38% | 1.30 | 37% | 37% |

- **With stock clients, the faults do not show above the floor.** Nearly all of the floor came in eleven bursts, each on one machine and mostly while its
  load generator did not run. We do not know why. The same build, on a smaller workload, had no such bursts on eight other machines.
- **A third fewer servers cost nothing that we could see.** `kestrel-lean` spends 6% to 8% on extra inference.
- **One frontend now holds 8,800 queries a second,** with a machine to itself. It is still the worst host of `kestrel-uneven`, and misses 0.13% to 0.23% of its own queries.
- **A proxy needs a quiet machine, more than a stock client does.** As a rule the worst client machines were those that lost the most CPU time, and the
  misses rose as the neighbours got busier. The hop adds 2 ms at the median on quiet machines. Without proxies, about 0.9% are missed in simulation.
- **New inputs were tried once each,** when the machines were already noisy, so we cannot say what they cost.

**Faults of frontend machines, at peak.** In the last two runs one machine was cut off for 8 s, and another dropped 10% of its packets for 10 s. In the very last, a third
went silent and lost power. Every query got a response, but the noise hides what the faults cost. At a third of the size, on quieter machines, the same three cost about
50, 700 and 110 queries, and that minute missed 0.061%. The reconstructions of a machine that loses power cannot be computed again, since its audit log goes with it.

A query took 140 to 210 us of CPU in frontends, 190 to 300 us in servers and 140 to 180 us in a proxy, and 1.1 to 1.4 kB between frontends and servers.
The largest process held 55 MB.

## Real inference on JPEG uploads
`photos-rack-loss.toml`, measured [in the series before](127-kestrel-before-the-mends.md) and not since: EfficientNet-Lite0 with an int8 parity model that was not fine-tuned, and no injected delay. 5,000 uploads a second of
130 kB, drawn from 500 photos, go to 30 frontends and 90 servers of one lane. Each server stalls 1% of the time, and three of the 30 racks are killed half way.
Two noisy frontend machines were left out. We tried Kestrel's own 60 ms after seeing the first run at the file's 25.

| missed | `auto`, three seeds | `resend` | `plain` |
|---|--:|--:|--:|
| 60 ms, seeds 6761 to 6763 | 0.21%, 0.075%, 0.28% | 0.24% | 0.55% |
| 25 ms, seeds 6741 to 6743 | 12%, 11%, 15% | 13% | 11% |

The rivals ran the first seed. The median answer takes 17 to 20 ms, of which the model is about 10 and the frontend 3, so 25 ms leaves no policy any room.
At 60 ms the loss of the racks does not show: that second had 8 to 12 misses. `auto`'s worst frontend machine lost 16% to 33% of its CPU time in those runs, and the
rest missed 0.12%, 0.06% and 0.05%. The rivals' runs were quieter, but one run of each does not settle how much better `auto` is.

## Kestrel's bill for real photos, on paper
The runs at 60 ms, times 24. Duplicates were not run: they are two of `plain`'s inferences, and two rows of pixels with none sent again.

| At 120,000 uploads a second | `auto` | duplicates |
|---|--:|--:|
| Servers' CPU for a query | 10.4 ms | 19.5 ms |
| Server cores that are busy | 1,250 | 2,340 |
| Server cores to have, at the 58% busy that we ran | 2,160 | 4,030 |
| Frontend cores that are busy | 410 | about the same |
| Uploads coming in | 125 Gbit/s | 125 Gbit/s |
| Between frontends and servers | 243 Gbit/s | at least 290 Gbit/s |

So it saves nearly half of the servers, and little of the network: a query's row is 151 kB, and `auto` sent 253 kB for each. Even `plain` sent 205 kB,
as a server of one lane often turns a job away.

## The machines
Virtual machines on shared AMD EPYC hosts, whose speeds differ by up to a factor of two and vary between runs. Thirty of 6 cores held a rack each,
thirty the frontends, 24 the proxies and their clients, and three of 3 cores etcd. Three machines lost over 8% of their CPU time in the first run, and 32 in the last.
The network is a tunnel in user space, which takes about a core on each machine and is slow for a data centre: a round trip is 2 ms at best.

Starting all 950 nodes at once took 1 to 3 s.
