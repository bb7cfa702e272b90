# 1571. Kestrel at full size, as published with release 0.3

This is the page as it stood. [benchmarks/kestrel.md](../benchmarks/kestrel.md) has the present figures.

Kestrel is a photo app that sends 120,000 queries a second and wants 99.9% of them answered within 60 ms. We played that load on real processes,
on 45 to 84 shared virtual machines, with mutual TLS between the nodes and to etcd.

**On these machines tailcut did not hold that deadline, and neither did its first release.** In nearly every run some frontend or client machine lost between a tenth and a half of its
CPU time to its neighbours. With no faults at all, 1% of the queries were missed. We have no full-size run of this release on quiet machines.

| Three runs each, unless it says otherwise | missed | good | rebuilt |
|---|--:|--:|--:|
| `kestrel-calm`: no faults, one run | 0.97% | 99.0% | 0.14% |
| `kestrel`: 750 servers, which stall, slow down and crash | 0.65% to 2.8% | 97.2% to 99.3% | 0.51% to 0.93% |
| The same on release 0.1, without TLS | 0.80% to 2.7% | 97.3% to 99.2% | 0.46% to 0.90% |
| `kestrel-busy`: 425 servers, 91% busy | 1.4% to 3.1% | 96.8% to 98.5% | 3.6% |
| `kestrel-everything-stalls`, through proxies | 2.1% to 5.8% | 94.2% to 97.9% | 0.50% to 0.85% |
| The same, with more traffic than the network could carry | 95% to 99% | 1.4% to 4.7% | 0% |
| Real JPEGs and a real model on 200 busy servers, a tenth of them lost, 60 ms | 1.0% to 6.5% | 92.9% to 98.8% | 3.9% to 5.3% |
| The same with re-sending alone | 4.1% to 13% | 87.0% to 95.9% | 0% |
| The same photos within 38 ms | 9.8% to 21% | 78.2% to 89.6% | 3.9% to 5.9% |
| The same with re-sending alone | 17% to 21% | 79.5% to 82.7% | 0% |

`missed` is the share of queries with no answer by the deadline, refusals included. `good` is the share answered in time with the model's own label, and `rebuilt` the share
answered by a reconstruction. Every answer was checked. None broke a promise, every query got a response, and no process crashed. Up to three fifths of this release's misses
were responses that came late, and not refusals in time.

All runs are of `d8c89ed`, but those of release 0.1 (`bc3ff6e`) and 0.2 (`b62e2ee`). [1571-kestrel.jsonl](data/1571-kestrel.jsonl) has their rows.
The journal has [the trials that came before](168-kestrel-again.md), and [the series of release 0.2](128-the-last-series.md#every-run), in which `kestrel` missed 0.05% on quieter machines.

In the tables below, "stolen" is the most CPU time that a machine with clients on it lost to its neighbours. The [causes](../docs/monitoring.md#what-is-wrong-and-what-to-do) are those with
a tenth of the misses or more. None of them names the network, so a slow one shows as `slow_model` or `frontend_pause`.

## Stock clients
The order and the seeds were fixed beforehand. The demo's model really runs, and an injected 32 ms stands in for a bigger one. A run has 7.2 million queries, and no two have the same input,
except under release 0.1, which repeats its images. Clients run on their frontends' machines.

| | seed | **missed** | good | rebuilt | stolen | causes |
|---|--:|--:|--:|--:|--:|---|
| `kestrel-calm` | 16870 | **0.97%** | 99.03% | 0.14% | 37% | `slow_model` 35%, `client` 30%, `frontend_pause` 22%, `socket` 10% |
| `kestrel` | 16871 | **2.8%** | 97.19% | 0.51% | 42% | `slow_model` 36%, `frontend_pause` 26%, `client` 23%, `socket` 11% |
| `kestrel`, release 0.1 | 16871 | **2.7%** | 97.33% | 0.46% | 47% | It records none. |
| `kestrel-busy` | 16874 | **1.4%** | 98.49% | 3.6% | 32% | `slow_model` 48%, `no_room` 17%, `frontend_pause` 11%, `stalled_server` 10% |
| `kestrel` | 16872 | **0.65%** | 99.32% | 0.66% | 30% | `slow_model` 41%, `frontend_pause` 27%, `client` 15%, `socket` 12% |
| `kestrel`, release 0.1 | 16872 | **0.80%** | 99.18% | 0.57% | 35% | It records none. |
| `kestrel-busy` | 16875 | **2.6%** | 97.24% | 3.6% | 39% | `slow_model` 43%, `no_room` 21%, `frontend_pause` 16% |
| `kestrel` | 16873 | **2.0%** | 97.96% | 0.93% | 40% | `slow_model` 42%, `frontend_pause` 29%, `socket` 14%, `client` 10% |
| `kestrel`, release 0.1 | 16873 | **1.3%** | 98.66% | 0.90% | 43% | It records none. |
| `kestrel-busy` | 16876 | **3.1%** | 96.80% | 3.6% | 40% | `slow_model` 43%, `no_room` 19%, `frontend_pause` 16% |

**The misses follow the CPU time that a frontend's machine loses.** In each run of `kestrel`, one or two of the 15 frontend machines lost about 30% or more, and they had 77% to 99% of the misses.
This is what each machine's clients missed over the three runs, by what it lost in that run. The number of cases is in brackets.

| The machine lost | under 10% | 10% to 20% | 20% to 30% | 30% or more |
|---|--:|--:|--:|--:|
| `kestrel` | 0.082% (27) | 0.27% (10) | 2.2% (5) | 22% (3) |
| `kestrel`, release 0.1 | 0.029% (22) | 0.060% (12) | 0.27% (7) | 17% (4) |
| `kestrel-busy` | 0.57% (27) | 1.1% (9) | 2.2% (6) | 22% (3) |

- **Give frontends CPU that they can count on.** Nothing covers a frontend's own machine, and a stock client cannot leave it in time.
- **Release 0.1 bears a noisy machine better.** The totals are level because the worst machines decide them, but on the others this release misses three to eight times as much.
  Its frontends take 255 to 262 us of CPU for a query, against about 180, and it runs 1.38 inferences for each, against 1.25.
- **Busy servers need a quick network.** At 91% busy a query often has to try a second server, and here that costs 4 ms or more of the 25 that the model leaves.
  A quarter of `kestrel-busy`, on quieter machines, missed 0.088% to 0.15% in five runs of 20 s, with 99.8% to 99.9% good and 1.6% to 2.2% rebuilt.

The median answer took 38 to 40 ms. A query took 310 to 430 us of CPU in servers, and 1.2 to 1.4 kB between frontends and servers. The largest process held 60 MB.

## Through proxies
In `kestrel-everything-stalls` frontends freeze as often as servers do. With `--client tailcut`, 200 [proxies](../docs/client.md) and their clients run on 24 more machines.
The hop from a proxy to a frontend is not encrypted. The three short runs have only the stalls, and were made to find out why the first three had failed.

| | seed | **missed** | good | rebuilt | stolen | causes |
|---|--:|--:|--:|--:|--:|---|
| Frontends on 15 machines | 16877 | **98%** | 2.15% | 0% | 36% | `frontend_pause` 94% |
| Frontends on 15 machines | 16878 | **99%** | 1.42% | 0% | 31% | `frontend_pause` 94% |
| Frontends on 15 machines | 16879 | **95%** | 4.71% | 0% | 39% | `frontend_pause` 93% |
| Frontends on 30 machines | 16877 | **5.8%** | 94.18% | 0.50% | 38% | `frontend_pause` 85% |
| Frontends on 30 machines | 16878 | **4.4%** | 95.60% | 0.85% | 25% | `frontend_pause` 81%, `socket` 11% |
| Frontends on 30 machines | 16879 | **2.1%** | 97.91% | 0.60% | 24% | `frontend_pause` 82%, `socket` 12% |
| On 15, for 15 s: release 0.2 | 16880 | **96%** | 3.88% | 0% | 42% | It records none. |
| On 15, for 15 s: half the rate | 16880 | **11%** | 88.65% | 0.01% | 38% | `frontend_pause` 89% |
| On 15, for 15 s | 16880 | **93%** | 6.79% | 0% | 37% | `frontend_pause` 94% |

- **When the network is full, nearly everything is missed.** On 15 machines, each frontend machine's tunnel was over 90% busy and a round trip took about 30 ms.
  That commit kept sending redundancy, and at half the rate nearly every query twice. Frontends now stop, though they still shed no queries.
- **On 30 machines the proxies still missed more than stock clients did** with frontends that never freeze. Even the quiet client machines missed 1% to 2%, and the median answer took 43 to 45 ms.
  That leaves a proxy little time to notice a frozen frontend and collect its outputs elsewhere, but we did not trace these misses. Measure the proxy on your own network before you rely on it.
- **At a fifth of the size, on 17 machines, it missed 0.07%, 0.14% and 0.20%,** with 99.8% to 99.9% good and 0.3% to 0.4% rebuilt. Release 0.2 missed 0.23%, 0.30% and 0.92% [in turns with it](168-kestrel-again.md#the-proxies-in-turns-with-release-02), on machines that lost somewhat more CPU time.

## Real inference on JPEG uploads
`uploads-tenfold` has no injected delay. JPEGs of 130 kB, drawn from 500 photos, go to 20 frontends and to 200 servers that run EfficientNet-Lite2 on one core each, with an int8 parity model.
Each server stalls 1% of the time, and five of the 50 racks are killed half way.

The model took 16.5 to 18.6 ms on average, and 14 to 30 ms on single machines. The workload asks for a deadline of 2.3 times that and for servers that are 80% busy, which the first run made 38 ms and 9,600 uploads a second.
We also played Kestrel's own 60 ms, and added the last four runs after seeing two of those. "Busy" is the share of all 200 servers that the queries' own inferences would take. It is a ninth more once the racks are lost.

| | seed | **missed** | good | rebuilt | stolen | causes |
|---|--:|--:|--:|--:|--:|---|
| `auto`, 46 ms, 8,000 a second, 66% busy, 15 s with no racks lost | 16860 | **1.1%** | 98.38% | 13% | 13% | `server_queue` 36%, `slow_model` 18%, `socket` 15%, `decoding` 13% |
| `auto`, 38 ms, 9,600 a second, 79% busy | 16861 | **9.8%** | 89.64% | 3.9% | 5% | `server_queue` 40%, `slow_model` 24%, `no_room` 21% |
| `resend`, 38 ms, 9,600 a second, 82% busy | 16861 | **17%** | 82.67% | 0% | 28% | `server_queue` 29%, `no_room` 28%, `slow_model` 24%, `decoding` 12% |
| `auto`, 38 ms, 9,600 a second, 82% busy | 16862 | **15%** | 83.86% | 4.6% | 15% | `server_queue` 34%, `slow_model` 26%, `no_room` 24%, `decoding` 10% |
| `resend`, 38 ms, 9,600 a second, 83% busy | 16862 | **20%** | 79.83% | 0% | 15% | `no_room` 31%, `server_queue` 29%, `slow_model` 26% |
| `auto`, 38 ms, 9,600 a second, 84% busy | 16863 | **21%** | 78.20% | 5.9% | 16% | `server_queue` 30%, `slow_model` 26%, `no_room` 24%, `decoding` 13% |
| `resend`, 38 ms, 9,600 a second, 83% busy | 16863 | **21%** | 79.47% | 0% | 26% | `no_room` 29%, `server_queue` 29%, `slow_model` 26%, `decoding` 10% |
| `auto`, 60 ms, 9,600 a second, 81% busy | 16864 | **1.0%** | 98.76% | 3.9% | 11% | `server_queue` 39%, `no_room` 13%, `decoding` 13%, `socket` 11% |
| `resend`, 60 ms, 9,600 a second, 84% busy | 16864 | **4.1%** | 95.86% | 0% | 16% | `server_queue` 38%, `no_room` 33%, `stalled_server` 12%, `slow_model` 10% |
| `auto`, 60 ms, 9,600 a second, 84% busy | 16865 | **4.2%** | 95.33% | 4.6% | 18% | `server_queue` 28%, `no_room` 24%, `decoding` 13% |
| `resend`, 60 ms, 9,600 a second, 86% busy | 16865 | **6.9%** | 93.12% | 0% | 16% | `no_room` 39%, `server_queue` 32% |
| `auto`, 60 ms, 9,600 a second, 87% busy | 16866 | **6.5%** | 92.87% | 5.3% | 20% | `server_queue` 32%, `no_room` 26%, `decoding` 10% |
| `resend`, 60 ms, 9,600 a second, 90% busy | 16866 | **13%** | 86.98% | 0% | 26% | `no_room` 38%, `server_queue` 29%, `stalled_server` 14% |
| `auto`, 60 ms, 7,200 a second, 64% busy | 16867 | **3.3%** | 96.24% | 7.6% | 25% | `decoding` 20%, `frontend_pause` 20%, `server_queue` 16%, `slow_model` 14%, `client` 14% |
| `resend`, 60 ms, 7,200 a second, 64% busy | 16867 | **2.0%** | 97.95% | 0% | 26% | `slow_model` 24%, `stalled_server` 23%, `server_queue` 22%, `no_room` 11% |
| `auto`, 60 ms, 7,200 a second, 62% busy | 16868 | **1.1%** | 98.66% | 4.9% | 31% | `frontend_pause` 24%, `stalled_server` 17%, `client` 15%, `decoding` 13%, `server_queue` 12%, `socket` 10% |
| `auto`, 60 ms, 7,200 a second, 62% busy | 16869 | **2.1%** | 97.59% | 7.8% | 37% | `decoding` 21%, `frontend_pause` 19%, `client` 18%, `server_queue` 12%, `slow_model` 11% |

- **38 ms is too short here.** Decoding, the way of a 203 kB row to its server and the frontend's margin take about 10 ms whatever the model's speed, which leaves almost no time to queue.
- **At 60 ms `auto` missed a quarter to three fifths of what `resend` did,** on the same seeds at 9,600 a second. In its best run it missed 0.5% before the racks were lost and 1.5% afterwards.
- **The machines grew noisier from run to run,** so the lower rate did not help. In those runs of `auto`, the few frontend machines that lost 2% or less missed 0.2%. `resend` did better than `auto` in their one pair, so
  we cannot say that redundancy pays when frontends are this short of CPU.

An upload took 2.4 to 2.9 ms of CPU in a frontend, and 290 to 460 kB between frontends and servers, as a server of one lane often turns a job away.
The largest frontend held 146 to 229 MB under `auto`, and the largest server 301 MB.

## The machines
They were virtual machines on shared AMD EPYC hosts, whose speeds differ by up to a factor of two and vary between runs. For Kestrel, thirty of 6 cores held a rack each, fifteen of 8 cores the frontends,
and one of 4 cores etcd. The further machines for proxies and their frontends had 6 cores. With stock clients, the median rack lost 5% to 12% of its CPU time and the worst 36% to 57%.
For the uploads, fifty machines of 5 cores held four servers each, and twenty of 4 cores a frontend each.

The network is a tunnel in user space, which takes about two cores on a frontend's machine and is slow for a data centre: a round trip is 2 ms at best.
Starting all 950 nodes at once took 2 to 7 s, and up to 10 s with proxies.

## Repeat it
[docs/benchmarking.md](../docs/benchmarking.md#splitting-a-run-over-hosts) explains these commands. Begin with `kestrel-calm.toml`, which shows what your machines miss with no faults.

```sh
RUN="workloads/kestrel.toml --seed 16871 --repeat-images=false --start-at $START --store etcd://$ETCD --certificates certs --out runs/a"
tailcut bench $RUN --part racks:$I/30 --host $(hostname)    # on each of 30 hosts
tailcut bench $RUN --part frontends:$I/15                   # on each of 15 hosts
tailcut check records/*.bin
```

For proxies, add `--client tailcut --insecure` everywhere, put the frontends on 30 hosts with `--host`, and run `--part clients:$I/24` on 24 more.
For `uploads-tenfold.toml`, replace `--repeat-images=false` with `--photos --bundle DIR --data DIR`, use 50 hosts for racks and 20 for frontends, and give `check` the same `--bundle` and `--data`.
