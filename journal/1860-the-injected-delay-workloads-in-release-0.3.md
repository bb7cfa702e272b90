# 1860. The injected-delay workloads in release 0.3

BENCHMARKS.md led with these figures until the real job took their place. Most are of release 0.3 beside 0.2, and were not measured again. They stand here as they were written.

![Queries missed against servers, by policy (simulated)](data/1860-missed.svg)

Every point is simulated, and none missed is drawn at 0.0001%. These are CPU servers, where a small parity query is quick.

## Busy servers
On servers that are 85% to 90% busy, tailcut misses less than one query in 10,000 by the medians, and rebuilds less than one answer in 100.
These are CPU servers with no spares, each frozen 1% of the time. A query that finds no room gets [a smaller job in its place](../docs/planning.md#when-servers-are-busy),
and its answer is marked as rebuilt. The figures are the median and range of three 60 s runs of real processes, made in turns with release 0.2.

| [workload](../workloads) | missed % | good % | rebuilt % | cost | missed %, release 0.2 |
|---|--:|--:|--:|--:|--:|
| `busy`: 20 servers, 90% busy | 0.0026 (0.0010 to 0.0033) | 99.991 | 0.25 | 1.00 | 0.063 (0.050 to 0.067) |
| ... with `resend`, which only asks again | 0.070 (0.066 to 0.078) | 99.930 | 0 | 1.00 | |
| `small-pods`: 80 servers of one core, 85% busy | 0.0069 (0.0062 to 0.012) | 99.974 | 0.69 | 1.01 | 0.070 (0.043 to 0.086) |
| `surge`: 140% for 15 s, then a rack lost | 10.8 (10.6 to 10.9) | 89.143 | 1.8 | 0.89 | 11.6 (11.6 to 11.8) |
| ... with `--most-rebuilt 1` | 0.035 (0.030 to 0.037) | 99.409 | 18.4 | 0.89 | |

By default tailcut does not hide a fleet that is too small: it rebuilds at most 5% of the answers for want of room, so `surge` still misses one query in nine.
With `--most-rebuilt 1` nearly all are answered, but 18% of the answers are approximate.

## Real processes, on one machine
Under everyday stalls, the default policy, `auto`, misses about two queries in 100,000. Most of these workloads are a 25th of Kestrel, with each server frozen 1% of the time.
The figures are medians of three 60 s runs (90 s for `night`), with the range of `missed`. Each fleet had 10 cores of an AMD EPYC virtual machine, unless its row says otherwise.
No two inputs are alike. Every answer here and above was checked, and the checker found no violation. In most runs, 0.0003% is one query.

| [workload](../workloads) | missed % | good % | rebuilt % | cost | missed %, release 0.2 |
|---|--:|--:|--:|--:|--:|
| `calm`: the floor, on 30 servers | 0 | 100 | 0 | 1.27 | |
| `slice`: everyday stalls | 0.0017 (0.0003 to 0.0038) | 99.994 | 0.16 | 1.28 | 0.0024 (0.0021 to 0.0024) |
| `frontend-stalls`: frontends too, behind [proxies](../docs/client.md) | 0.0010 (0.0010 to 0.0021) | 99.995 | 0.15 | 1.28 | |
| `no-spares`: 24 servers | 0.0017 (0.0003 to 0.0031) | 99.995 | 0.15 | 1.28 | 0.0028 (0.0024 to 0.0049) |
| `lean`: 20 CPU servers, 77% busy | 0 (0 to 0.0007) | 99.990 | 0.28 | 1.01 | 0.0035 (0.0028 to 0.0045) |
| `storm`: 5% frozen, and two servers slow | 0.0094 (0.0091 to 0.012) | 99.972 | 0.56 | 1.38 | 0.032 (0.026 to 0.033) |
| `costly-parity`: it takes 1.45 inferences | 0.0062 (0.0052 to 0.0084) | 99.990 | 0.12 | 1.46 | |
| `batches`: one batch at a time | 0.0059 (0.0049 to 0.0059) | 99.994 | 0 | 1.00 | 0.0031 (0.0024 to 0.0083) |
| `crowded`: servers slow as they fill | 0.14 (0.14 to 0.15) | 99.861 | 0.0014 | 1.01 | 0.14 (0.14 to 0.15) |
| `fast-model`: 3 ms | 0 | 100 | 0.0003 | 1.00 | |
| `night`: hardly any traffic | 0 (0 to 0.0047) | 100 | 0 | 1.99 | |
| ... with `replicate`, which sends every query twice | 0.0047 (0 to 0.0047) | 99.995 | 0 | 1.99 | |
| `uneven`: hot frontends, 60 servers on 16 cores | 0.0010 (0.0008 to 0.0021) | 99.994 | 0.15 | 1.33 | |
| `rack-loss`: one cut off, one killed, 60 servers on 16 cores | 0.0021 (0.0010 to 0.0024) | 99.993 | 0.16 | 1.28 | |
| `rollout`: while servers crash, 60 servers on 16 cores | 0.0010 (0.0002 to 0.0019) | 99.994 | 0.15 | 1.28 | |
| ... on 10 cores | 0.11 (0.040 to 1.1) | 99.887 | 0.16 | 1.28 | |
| `overload`: twice what the fleet can do, for 20 s | 33.3 (33.2 to 33.8) | 66.705 | 0.050 | 0.76 | |

- **Loading a model needs cores to spare.** On 10 cores, the worst second of `rollout` lost 1% to 18% of its queries. On 16 it lost 0.03% at most.
- **Parity does not help on `crowded` or `batches`,** and `auto` sends almost none. On `batches` it missed more than release 0.2 in two runs of three, and on `slice` and `no-spares` in one.
- **Light traffic costs as much as duplicates,** since `auto` then uses idle servers for full copies. A run of `night` has 21,000 queries, and none missed more than one.
- **An overloaded fleet keeps answering.** It can do about 9,300 queries a second, and the worst second of `overload`'s surge had 8,770 to 8,945 answers. The first second after it was normal.
  Nearly all the rest were refused in time, but 0.01% to 0.8% of a run's queries had no response by the deadline.
- **A query takes a little more CPU than in release 0.2.** On `slice`, frontends and servers together spend 588 (580 to 698) us on one, against 579 (561 to 582).
  The other workloads range from 5% less to 19% more.

Every run is published, [on 10 cores](data/146-one-machine.jsonl) and [on 16](data/146-sixteen-cores.jsonl), and [the journal](146-the-final-figures.md) says how they were made.

## Kestrel's size
**On shared virtual machines that lost a fifth of their CPU time, tailcut was far from Kestrel's 0.1%.** Release 0.3, in turns with it, missed 7.5% to 25%.
In these simulations a frontend costs no CPU, machines never pause, and a round trip is 0.2 ms, where the real one was 2 ms at best.

| Three runs each | servers | [real](../benchmarks/kestrel.md): missed % | good % | rebuilt % | [simulated](data/147-full-size-simulated.jsonl): missed % | good % | rebuilt % |
|---|--:|--:|--:|--:|--:|--:|--:|
| `kestrel` | 750 | 9.9 (8.4 to 19) | 90.0 | 1.6 | 0.0007 (0.0006 to 0.0009) | 99.992 | 0.13 |
| `kestrel-busy` | 425 | | | | 0.0004 (0.0002 to 0.0006) | 99.986 | 0.26 |
| Frontends freeze too, behind proxies | 750 | | | | 0.0015 (0.0010 to 0.0016) | 99.991 | 0.14 |
| `kestrel-lean` | 500 | | | | 0.0001 (0.0001 to 0.0002) | 99.986 | 0.25 |
| `kestrel-uneven` | 750 | | | | 0.0009 (0.0007 to 0.0010) | 99.992 | 0.14 |
| `kestrel-tenfold-uneven` | 7,500 | | | | 0.0010 (0.0009 to 0.0011) | 99.991 | 0.14 |

The misses follow the CPU time that a frontend's machine loses: 1.5% where it lost under a tenth, and 18% where it lost over a fifth.
**Real JPEGs overloaded 120 servers at 4,200 a second,** and 40% were missed, against 60% for release 0.3. At 80% busy and 88 ms it was 2.6%, mostly on one starved frontend, against 11%. Each is one run.

## What else to know
- **[Envoy and Ray Serve](../benchmarks/peers.md) missed 0.19% and 0.27%** of `slice`, about a hundred times what `auto` does.
- **`auto` is not always the best policy.** Of 360 random workloads in simulation, a simpler policy beat it on 18, and it beat them all on 30.
- **A slow network costs busy servers the most.** In simulation `busy` misses about 0.002% at a round trip of 0.2 ms, and about 0.07% [at 3 ms](145-a-slow-network.md).
- **A query takes about 8% more CPU than in release 0.1,** in frontends and servers together, [on `slice`](147-real-jpegs-and-the-simulator.md#beside-older-commits).
- **Runs with `--photos` repeat their photos,** which is [kinder](075-every-input-is-new.md) than real uploads. The other figures on this page have new inputs only.
- [CPU and memory](../benchmarks/cost.md) has what a frontend does past its capacity, and what a photo costs.
- The journal has two studies that were made only on release 0.1: [what grows with the fleet](047-what-grows-in-release-0.1.md) and [where parity wins](026-where-parity-won-in-release-0.1.md).

## Remake it
```sh
make build
run="benchmarks/matrix.py run --seeds 146201,146202,146203 --out runs/mine.jsonl"
$run busy small-pods surge usual lean no-spares costly-parity crowded batches overload --policies auto
$run surge --policies auto --options="--most-rebuilt 1"
$run busy --policies resend
$run night --policies replicate
$run frontend-stalls --policies auto --options="--client tailcut"
$run uploads --policies auto,resend --options="--bundle LITE2 --data PHOTOS --photos"    # scale it as its header says
$run kestrel kestrel-busy kestrel-lean kestrel-uneven --policies auto --mode sim --jobs 3
benchmarks/matrix.py table runs/mine.jsonl
.venv/bin/python benchmarks/chart.py journal/data/1860-servers-simulated.jsonl --workload lean
```
That takes about an hour and wants 16 free cores. For release 0.2, run `make previous` and add `--binary .venv/bin/tailcut-previous --commit b62e2ee`.
[docs/benchmarking.md](../docs/benchmarking.md) says how the load and faults are made and what is checked, and [benchmarks/README.md](../benchmarks/README.md) which script makes which figure.
