# The final figures of release 0.3

**The problem.** Most figures in [BENCHMARKS.md](../BENCHMARKS.md) were [of release 0.2](136-the-figures-on-one-machine.md), and the rest came before
[143](143-servers-that-are-not-heard-from.md) to [145](145-a-slow-network.md). The README's chart had Envoy hedging on busy servers, where it does better without.

## How
Two series ran on a 32-core AMD EPYC virtual machine that did nothing else. Seeds and order were fixed beforehand, each run was made once, and none was dropped.
The checker found no violation. The rows are rounded, and hold only some of the summary's fields.

| | commit | seeds | cores | rows |
|---|---|---|---|---|
| Envoy and Ray, side by side | `8bc39cb` | 146101 to 146103 | 14 and 18 | [`lean`](data/146-servers-real.jsonl), [`slice`](data/146-peers.jsonl) |
| tailcut, three fleets at a time | `25695a2` and `b62e2ee` | 146201 to 146203 | 10 each | [most](data/146-one-machine.jsonl), [the chart's](data/146-servers-real.jsonl) |
| 60 servers, two at a time | `25695a2` | the same | 16 each | [rows](data/146-sixteen-cores.jsonl) |

For each seed, release 0.2 played nine workloads and then `25695a2` played the same nine, in the same order. The host took up to 2% of tailcut's time, and up to 6% of the peers'.
One change to the code came afterwards: `f7448d4` dates the requests that waited through a frontend's pause.

## Against what we set out to reach
| median of three | asked | measured | |
|---|---|---|---|
| `busy` | 0.005%, at most 1% rebuilt | 0.0026 (0.0010 to 0.0033), 0.25% rebuilt | met |
| `small-pods` | 0.01%, at most 1% rebuilt | 0.0069 (0.0062 to 0.012), 0.69% rebuilt | met, but one run is over |
| Both, as an aim | 0.001% | | **missed** |
| `surge` with `--most-rebuilt 1` | 0.5%, and 98% good | 0.035 (0.030 to 0.037), 99.41% good | met, but twice the 0.017% of an earlier commit and other seeds |
| `night` | no more than a copy | 1 query in three runs, and `replicate` 2 | met |
| `rollout` on 10 cores | loading starves nothing (was 0.14%) | 0.11 (0.040 to 1.1) | **missed** |
| No workload is worse than in 0.2 | | `batches` missed 48 queries against 40 | **not shown** for `batches` |
| CPU on `slice` | no more than release 0.1 | 2% more than 0.2, which took 5% more than 0.1 | **missed**, by inference |

Release 0.1 and `f8a2ef6` were not in these series, for want of time. Nor were `uploads`, `kestrel-busy` and the random workloads. [147](147-real-jpegs-and-the-simulator.md) has them all.
Of release 0.2's own limits, `costly-parity` (0.0062% against 0.005%) and `crowded` (0.14% against 0.1%) are still missed.

| | queries missed by seed, 0.2 | now | CPU us a query in frontends and servers, 0.2 | now |
|---|---|---|--:|--:|
| `busy` | 155, 205, 194 | 10, 8, 3 | 478 (463 to 480) | 518 (491 to 533) |
| `small-pods` | 124, 101, 62 | 10, 18, 9 | 794 (783 to 821) | 758 (728 to 787) |
| `surge` | 39,208, 39,595, 38,862 | 102, 119, 123 | 529 (520 to 532) | 628 (591 to 651) |
| `slice` | 6, 7, 7 | 1, 5, 11 | 579 (561 to 582) | 588 (580 to 698) |
| `lean` | 13, 10, 8 | 2, 0, 0 | 477 (464 to 478) | 495 (490 to 580) |
| `storm` | 76, 91, 95 | 36, 27, 26 | 699 (685 to 700) | 774 (774 to 906) |
| `batches` | 7, 24, 9 | 14, 17, 17 | 598 (596 to 598) | 676 (638 to 744) |
| `crowded` | 390, 414, 418 | 399, 421, 391 | 812 (803 to 821) | 871 (842 to 944) |
| `no-spares` | 7, 14, 8 | 1, 5, 9 | 567 (552 to 574) | 603 (586 to 646) |

`surge` now has `--most-rebuilt 1`. The highest CPU figures are all of the first seed, when the host was busier.
In that seed `overload` also had 4,748 late responses, against 59 and 142, and `rollout` on 10 cores missed 1.1%. We did not find out whether the host was the cause.

## The peers
[benchmarks/peers.md](../benchmarks/peers.md) has the figures. Envoy is better with hedging up to 64% busy, and without it from 77%. At its best it is close to our `plain`.

**What we would do differently.** The peers and tailcut should have shared their seeds. In 15 s there are only a few dozen freezes, and on seed 146101 the peers missed about a third
of what they did on the other two. That favours the peers, and is small beside the gap. Ray was not tuned again for 90% busy, where it missed 30% to 80%.
The likely cause is that a replica holds only as many requests as it has lanes, so a lane idles while the next one travels. `ray:ongoing=12` is the setting to try.
