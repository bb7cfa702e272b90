# 4701. The pages for many machines, as they stood before the last runs

[benchmarks/kestrel.md](../benchmarks/kestrel.md) and [network.md](../benchmarks/network.md) have the present figures.

## Kestrel

Kestrel is a photo app that wants 99.9% of 120,000 photos a second answered within 60 ms. A quarter of that has run with real photos and a real model, and the whole only with a delay in the model's place.

### 30,000 JPEGs a second

**On 129 shared virtual machines, tailcut missed 2.2% to 2.7%, against a goal of 0.1%.** Of those misses, 97% came while the caller's own machine was losing much of its CPU to neighbours.

The fleet had 596 cores of AMD Zen 5: 56 servers of 8 cores and seven lanes, 36 frontends of 4, and etcd. Each of 36 callers had a machine and a proxy of its own. The model was EfficientNet-Lite2 in int8, and the JPEGs were about 124 kB.
Traffic was uneven and came in albums of three, and no input was repeated. Servers froze 1% of the time. One was cut off, and four were killed, and then a frontend. There was no TLS.

Commit `72101559` ran for 30 s on each seed, after 5 s of warm-up in which even quiet callers missed 1% to 2.5%. Every exact answer was checked, and so was every reconstruction whose group had one caller. None was wrong. [The rows](data/4400-kestrel-quarter.jsonl) have each machine's figures, and [the journal](4400-a-quarter-of-kestrel.md) the other runs.

| Seed | 31 | 32 | 33 |
|---|--:|--:|--:|
| **Missed %** | **2.2** | **2.7** | **2.6** |
| Of that, by pauses in the clients' own sending | 1.1 | 1.4 | 1.4 |
| Of that, put down to servers or their links | 0.009 | 0.007 | 0.024 |
| Rebuilt % | 0.005 | 0.008 | 0.016 |
| Median ms | 15.6 | 15.2 | 16.1 |
| CPU ms for a photo: server, frontend, proxy | 5.5, 0.51, 0.28 | 5.5, 0.50, 0.29 | 5.6, 0.49, 0.29 |
| CPU that the median and the worst caller lost, % | 9, 54 | 7, 62 | 8, 56 |

A million photos took 5.5 core-hours of the fleet, busy or not, and 133 GB between frontends and servers. A lane took two and four times as long on Zen 4 and Zen 3, so those need that many more servers.

#### Give callers CPU that they can count on

A proxy leaves a starved frontend, but it shares its caller's machine. This pools the three runs, by the most that one of the caller's cores lost in the 150 ms after a photo was due.

| It lost | Under 20 ms | 20 to 40 | 40 to 60 | More |
|---|--:|--:|--:|--:|
| Photos | 1,603,574 | 474,585 | 207,654 | 413,835 |
| Missed % | 0.060 | 0.13 | 0.27 | 16 |

#### Repeat the quarter

[docs/benchmarking.md](../docs/benchmarking.md#splitting-a-run-over-hosts) explains these commands, and how to check the records on their hosts.

```sh
RUN="workloads/kestrel-quarter.toml --client tailcut --photos --bundle DIR --data DIR --repeat-images=false --seed 31
     --start-at $START --store etcd://$ETCD --host $(hostname) --insecure --out runs/a"
tailcut bench $RUN --part racks:$I/56        # on 56 hosts of 8 cores
tailcut bench $RUN --part frontends:$I/36    # on 36 of 4
tailcut bench $RUN --part clients:$I/36      # on 12 of 4, and then 24 of 2
```

### Release 0.4 at full size

**On shared virtual machines that lost about a tenth of their CPU time, tailcut missed 0.7% to 1.1%,** so it did not meet that goal.
With real photos it missed 0.8% to 2.0%, where its goal is 0.5%. Release 0.3 missed more in every pair of runs.

Each run lasts 60 s after 5 s of warm-up, on 45 machines of 8 cores. Release 0.4 (`304df2e2`) ran in turns with 0.3 (`7f21f53`). Every answer was checked, and none was wrong. [The rows](data/1843-kestrel-at-release-0.4.jsonl) have every run, with each machine's figures.

Figures are percentages unless a unit is given. **Missed** queries had no answer in time, and **good** ones had the model's own label in time. The **floor** is the misses that the clients' own pauses explain.
**Stolen** is the CPU time that the median and the worst machine lost to neighbours.

### 120,000 queries a second
`kestrel` has 200 frontends, and 750 servers that stall, slow down and crash. A small model really runs, and an injected 32 ms stands in for a bigger one.

| Seed | Release | Missed | Floor | Good | Rebuilt | Servers' CPU, us a query | Stolen: frontends | racks |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 21871 | 0.4 | **1.1** | 0.44 | 98.9 | 0.36 | 547 | 9, 28 | 6, 42 |
| | 0.3 | 4.8 | 1.9 | 95.1 | 1.2 | 361 | 12, 34 | 8, 51 |
| 21872 | 0.4 | **0.68** | 0.20 | 99.3 | 0.44 | 584 | 10, 22 | 9, 44 |
| | 0.3 | 2.3 | 1.1 | 97.7 | 0.55 | 358 | 10, 24 | 8, 32 |
| 21873 | 0.4 | **0.85** | 0.32 | 99.1 | 0.33 | 554 | 8, 35 | 8, 26 |
| | 0.3 | 1.8 | 0.50 | 98.2 | 0.70 | 370 | 8, 23 | 10, 28 |

With so small a model, worker processes take servers 1.5 to 1.6 times the CPU. Frontends took 210 us a query, against 260.
The main [causes](../docs/monitoring.md#what-is-wrong-and-what-to-do) were `client`, `slow_model`, which includes a slow network, and `frontend_pause`. Three fifths of the misses were late responses, and not refusals in time.

### 4,200 JPEGs a second on a real model
Twelve frontends decode JPEGs for 120 one-lane servers of EfficientNet-Lite2, each frozen 1% of the time. The deadline is 60 ms, and under 0.4 the servers were about two thirds busy.

| Seed | Release | Missed | Floor | Good | Rebuilt | Servers' CPU, ms a query | kB a query | Stolen: frontends | racks |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 18431 | 0.4 | **1.3** | 0.17 | 98.6 | 1.6 | 18 | 248 | 13, 23 | 5, 30 |
| | 0.3 | 1.8 | 0.13 | 97.9 | 3.1 | 22 | 318 | 2, 16 | 3, 15 |
| 18432 | 0.4 | **0.79** | 0.084 | 99.2 | 1.2 | 16 | 232 | 6, 22 | 3, 40 |
| | 0.3 | 4.8 | 0.35 | 94.8 | 3.5 | 21 | 320 | 4, 25 | 3, 34 |
| 18433 | 0.4 | **2.0** | 0.31 | 97.9 | 1.3 | 16 | 234 | 12, 30 | 4, 20 |
| | 0.3 | 3.1 | 0.075 | 96.6 | 3.6 | 22 | 325 | 3, 8 | 4, 33 |

### Give frontends CPU that they can count on
A stock client cannot leave a starved frontend in time. Two machines had over half of the misses in each run of 0.4 above. This table pools those runs, with the number of cases in brackets.

| Missed, where the frontends' machine lost | under 5% | 5% to 10% | 10% to 20% | more |
|---|--:|--:|--:|--:|
| `kestrel`, 0.4 | 0.062 (8) | 0.10 (18) | 0.91 (10) | 3.0 (9) |
| `kestrel`, 0.3 | 0.078 (9) | 0.094 (13) | 2.2 (15) | 13 (8) |
| JPEGs, 0.4 | 0.18 (9) | 0.34 (11) | 1.8 (12) | 5.5 (4) |
| JPEGs, 0.3 | 1.8 (24) | 3.4 (7) | 8.2 (4) | 17 (1) |

### Three zones
The same servers took 3,600 JPEGs a second behind proxies, once for each row. Both goals were missed, which are that 2% of rows cross zones while all is well, and that a dark zone costs 0.05%.

| | Crossed | Missed | Floor | Good | Rebuilt | Stolen: frontends | racks |
|---|--:|--:|--:|--:|--:|--:|--:|
| All is well | 3.6 | 0.92 | 0.15 | 99.0 | 1.7 | 8, 34 | 7, 25 |
| A zone is frozen for 15 s of 45 | 13 | 4.7 | 0.44 | 94.7 | 10 | 10, 43 | 5, 40 |

The second run missed 3.5% before the zone froze, 8.8% while it was frozen, and 1.7% afterwards. [A small fleet on a quiet machine](1841-why-traffic-left-its-zone.md#on-a-quiet-machine) misses far less.

### Limits
- **The machines decide more than the release does.** On [others](1842-kestrel-with-six-cores-a-rack.md) that lost a fifth of their CPU, with 6 cores a rack, both releases missed over 7% of `kestrel`. Those could not carry 4,200 photos a second.
- There was no TLS, and inputs were repeated, which is kinder than real uploads. Clients ran on their frontends' machines.
- Only release 0.3 has played `kestrel` behind proxies, on other machines, where it missed 2.1% to 5.8%, and over 95% once the network was full. It missed 1.4% to 3.1% of `kestrel-busy`.
- The machines were AMD EPYCs with AVX-512, whose speeds vary between machines and runs. Their network is a tunnel that uses their own cores, with a round trip of 2 ms at best, and no more between zones.

### Repeat it
[docs/benchmarking.md](../docs/benchmarking.md#splitting-a-run-over-hosts) explains these commands. `kestrel-calm.toml` shows what your machines miss with no faults.

```sh
RUN="workloads/kestrel.toml --seed 21871 --start-at $START --store etcd://$ETCD --host $(hostname) --insecure --out runs/a"
tailcut bench $RUN --part racks:$I/30        # on 30 hosts of 8 cores
tailcut bench $RUN --part frontends:$I/15    # on 15 more
tailcut check records/*.bin
```

For photos, play `uploads.toml` with `--photos --bundle DIR --data DIR` and the rows' `options`, with 12 of the frontend hosts. Behind proxies, those also take `--part clients:$I/12`.

## JPEGs across twelve machines

**At 2,800 photos a second tailcut missed 0.3% to 5.8%, where release 0.5 missed 23% to 26%.** Its goal is 0.1%, at that rate and at 5,000. Nearly all of its misses were on frontends' machines that lost much of their CPU to neighbours.

Eight virtual machines of 8 cores (AMD Zen 5) each ran one server of six lanes, frozen 1% of the time. Four more ran eight frontends and the clients. The round trip was 3 ms at best, through a tunnel that uses the machines' own cores.
The model was EfficientNet-Lite2 in int8, with a deadline of 60 ms. The photos were 250 of ImageNet's, of about 124 kB, repeated, with no TLS. Every answer was checked, and none was wrong.

Commit `dbedf856` ran in turns with release 0.5, for 25 s on each of three seeds. Its links used Reno, and 0.5's the machines' BBR. [The rows](data/3970-twelve-machines.jsonl) have every run, and [the journal](3970-twelve-machines.md) the causes.

| | 2,800 a second, release 0.5 | 2,800 | 5,000 |
|---|--:|--:|--:|
| Missed % | 26, 23, 25 | 0.27, 5.8, 1.7 | 6.8, 0.96, 1.8 |
| Of that, by the clients' own pauses | 2.7, 1.4, 1.5 | 0.01, 3.6, 0.75 | 4.3, 0.14, 0.73 |
| Rebuilt % | 2.8 to 3.1 | 0.02 to 0.08 | 0.04 to 0.19 |
| Median ms | 46 to 48 | 13 to 15 | 17 to 19 |
| A server's CPU for each photo offered, ms | 9.6 to 10.4 | 7.7 to 8.1 | 7.4 to 7.8 |
| A frontend's, ms | 3.2 to 3.4 | 0.85 to 0.88 | 0.68 to 0.75 |
| kB between nodes for a photo | 242 to 265 | 128 to 133 | 129 to 135 |
| CPU that the worst frontends' machine lost, % | 32, 22, 32 | 16, 48, 38 | 35, 21, 37 |

### Give frontends CPU that they can count on

These are the same runs, in missed %, by how much CPU the frontends' machine lost in that run. The number of such cases is in brackets.

| It lost | Under 5% | 5% to 20% | More |
|---|--:|--:|--:|
| Release 0.5, 2,800 a second | 16 (6) | 28 (3) | 40 (3) |
| 2,800 | 0.013 (6) | 0.35 (4) | 15 (2) |
| 5,000 | 0.007 (6) | 1.5 (3) | 11 (3) |

The clients shared those machines, and called their frontends directly. [Proxies](../docs/client.md) on other machines were not tried.

### Repeat it

[docs/benchmarking.md](../docs/benchmarking.md#splitting-a-run-over-hosts) explains the commands. Give every host these flags, eight of them `--part racks:$I/8`, and four `--part frontends:$I/4`.

```sh
tailcut bench workloads/uploads.toml --photos --bundle DIR --data DIR --seed 11 \
    --set duration_s=25 --set warmup_s=4 --set deadline_ms=60 --set 'traffic.qps=[[0,2800]]' \
    --set fleet.servers=8 --set fleet.racks=8 --set fleet.frontends=8 --set service.lanes=6
```
