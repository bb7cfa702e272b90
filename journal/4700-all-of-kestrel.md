# 4700. All of Kestrel

## The questions
One machine has a fiftieth of the cores that these need, and its nodes all share one host's stolen time.

1. A quarter of Kestrel missed 2.5%, and 97% of that came while the caller's own machine stood still ([4400](4400-a-quarter-of-kestrel.md)). Does anything else break at 120,000 photos a second, on at most 1,500 cores? A slice with the same load on each machine comes first, to size the fleet.
2. Does `kestrel`, with its injected 32 ms and its coded groups, hold 0.1% on [the one scheduler](3750-one-scheduler.md)? The simulator says 0.0008%, and release 0.4 missed 0.7% to 1.1% on 45 machines.
3. Do twelve machines hold 0.1% now that links use the machine's own congestion control, and the scheduler has been [mended](4000-where-a-busy-fleets-misses-come-from.md)?
4. At the full rate, both hops through a frontend's machine slowed on every machine at once. How much can one machine's tunnel relay, with no tailcut in it?

## The result
**Every goal of 0.1% is missed, and no answer was wrong.** [The tables](#the-tables) are below, and [4702](4702-where-the-time-goes-at-full-size.md) splits the time. These are all the runs that were made. All were on Zen 5. We gave one set of Zen 3 back unused, since its lanes would need over 1,500 cores.

| Run | Rate | Missed % | The largest cause |
|---|--:|--:|---|
| Twelve machines | 2,800 | 0.37, 0, 0.10 | The clients' own pauses |
| | 5,000 | 0.13, 0.15, 0.39 | The same |
| `kestrel` | 120,000 | 3.8, 4.7, 5.9 | Frontends' hosts that lost a fifth of their CPU or more |
| A slice, 268 cores | 20,500 | 0.10 | The clients' own pauses |
| The whole, 1,478 cores | 120,000 | 7.7 | A network that slowed for everyone, and starved callers |
| The same machines, in this order | 90,000 | 2.7 | Five starved callers had 81% of the misses |
| | 60,000 | 4.3 | Five had 91% |
| | 120,000 | 22 | As at first |

We had meant to play three seeds at the full rate. The first missed 3% or more for every caller, so we spent two of the other runs on finding where that begins.

## The whole, at 120,000 a second
**The slice did not predict it.** With the same load on each machine it missed 0.10%, so we expected the whole to miss only through starved callers, as the quarter did. Those are there too: photos whose caller lost a core for 60 ms were 56% and 54% of the misses. But callers that lost nothing missed 3.6% and 12%, against 0.015% at 90,000.

**Both hops slowed, on every machine, in the same seconds.** In the first run the median hop to a frontend went from 5 ms to 17 and back within the run, and the hop to a server followed it, from 4.7 to 15. The second run began at 20 and 19, and ended at 7 and 6. The lanes stayed at 3.1 ms, their queues at none, and every kind of machine was over 40% idle. Frontends and proxies then refused what could no longer be in time, as `socket` and `frontend_pause`.

| Guess | Evidence | Verdict |
|---|---|---|
| The faults did it | The warm-up has none, and missed as much. At 90,000 the servers' faults were the cause of 93 misses in 2.7 million. | No |
| Copies fed on themselves | 3% of traced photos reached a second frontend, against 1% at 90,000. A photo took 1.08 inferences and 84 kB, against 1.04 and 83. | Unlikely |
| Starved frontends were not left | Those that lost 40% got a third to a half of the photos that quiet ones got, and the quiet ones were slow too. | No |
| A frontend's tunnel was full | On quiet frontends, all that is not tailcut took 1.4, 1.8 and 1.9 cores at the three rates, which looks like a ceiling. But they relayed about 2,500 photos a second, and one machine can do twice that (below). | Possible |
| The hosts' own network was full | The fleet moved about 150 Gbit/s, and 115 at 90,000. We cannot see the hosts. It fits a slowdown that comes and goes for everyone at once. | Likeliest, and unproven |

[A bare relay](4700-relay.py) on one machine of 7 cores, with 40 peers and 80 kB each way, gave this. The machine happened to be starved during the first three steps.

| Offered, a second | 1,000 | 2,000 | 2,500 | 3,000 | 4,000 | 5,000 | 6,000 | 8,000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Relayed | 993 | 2,043 | 2,502 | 2,996 | 3,979 | 4,947 | 5,925 | 6,279 |
| Median ms | 7.0 | 11.5 | 8.4 | 4.9 | 5.0 | 5.4 | 25 | 763 |
| Busy cores | 1.2 | 1.7 | 1.8 | 1.8 | 2.1 | 2.3 | 2.3 | 2.2 |
| Stolen % | 27 | 31 | 26 | 3 | 1 | 0 | 1 | 0 |

So the tunnel does stop at a little over two cores, but at twice our load. A frontend has more peers than that relay, and more small packets. **tailcut is not cleared.** The test that would settle it is bare TCP with the same traffic on all 255 machines, and it costs as much as the run did.

**If it is the network, the design is the limit.** Each photo crosses it twice, to a frontend and then to a server. A proxy that sent the file straight to a server which the frontend chose would halve the bytes, for one more round trip. So would photos shrunk to the model's own size, which need no change here. Neither was tried.

## Starved callers
Callers of 8 cores did no better than the quarter's of 2 and 4. In each large run the worst lost about half of its CPU, and the rate made no difference to that, so it is mostly the neighbours' load. One such caller missed 87% at 60,000 a second. [Two changes to the proxy](4540-a-starved-proxy.md) were in this build, and gained a few points at home for a caller that stands still half the time. Spinners and fewer cores had [already failed](4400-a-quarter-of-kestrel.md#what-we-tried-for-the-callers).

## The cold start
Each caller of the slice missed 65 to 150 photos in its warm-up. At 90,000 on the whole fleet, the seven callers that we looked at missed 45 to 98. That is not counted in any figure here. [Its cause is traced](4541-a-cold-start.md), and it is not mended.

## `kestrel`, with coded groups
The new scheduler is about level with release 0.5: 3.8% against 5.4% on the same machines, in one pair of runs. On hosts that lost under 10%, it missed 0.23% to 0.39%, and 0.5 missed 0.11% to 0.24%, so it may be a little worse there.

An inference of 32 ms leaves 28 for the network and for pauses, and these machines lost 16% of their CPU. Misses follow the frontends' hosts: 0.2% to 0.8% where those lost up to 16%, and 2% to 15% above that. We then moved ten hosts from the servers to the frontends, since busier machines had seemed to lose more. **That was a wrong guess.** The frontends' hosts lost as much as before, the servers' were 80% busy, and `slow_model` put 1.2% or more under every host.

## Twelve machines
The new code missed a twelfth of what release 0.5 did in turns with it, and carried 5,000 a second for 0.22%. These machines were far quieter than [the last ones](3970-twelve-machines.md), where 0.5 missed a quarter, so the two entries cannot be compared.

Of the 1,172 misses, 539 were the clients' own pauses, and 188 were `frontend_pause` or `socket`. Without the clients' pauses the two rates miss 0.053% and 0.14%. The worst run at 5,000 had servers that lost 9% of their CPU, and 218 of its 487 misses were for slow or full servers.

## What it cost
Starting 254 machines took 110 core-hours, giving them their files 29, each run 33 to 41, and checking 11.7 million answers on the callers 36. Starting one machine first shows the processor, and the rest then had the same.

## The tables
The fleet had 1,478 cores of AMD Zen 5: 130 servers of 8 cores and seven lanes, 62 frontends of 7 cores, and etcd. Each of 62 callers had a proxy and a machine of 8 cores. The network was a tunnel that uses the machines' own cores, with a round trip of 2 to 4 ms. There was no TLS.

The model was EfficientNet-Lite0 in int8, which has the right label for 74.9% of 4,000 ImageNet photos as it is served. The photos were 250 of those, saved at 640 pixels or less and about 75 kB, and each query's copy was altered so that no input was repeated. Traffic came in albums of three, and the busiest caller sent 1.9 times as much as the quietest. Servers froze 1% of the time. One was cut off, four were killed, and then a frontend was killed.

Each column is one run of 30 s, after 5 s of warm-up. The large fleet ran commit `d41debdd`. The small one had 22 servers and 11 frontends, of 8 cores each, lost one server in place of four, and ran `a6eaa934`. Every exact answer was checked, and so was every reconstruction whose group had one caller. [The rows](../benchmarks/results/kestrel.jsonl) have each machine's figures.

| Photos a second | 20,500 | 60,000 | 90,000 | 120,000 | 120,000 |
|---|--:|--:|--:|--:|--:|
| The fleet's cores | 268 | 1,478 | 1,478 | 1,478 | 1,478 |
| **Missed %** | **0.10** | **4.3** | **2.7** | **7.7** | **22** |
| Of that, by pauses in the clients' own sending | 0.07 | 2.4 | 1.6 | 1.6 | 3.0 |
| Rebuilt % | 0.001 | 0.001 | 0.001 | 0.15 | 0.13 |
| Median ms | 13 | 12 | 13 | 26 | 40 |
| A server's CPU for a photo, ms | 3.3 | 3.2 | 3.2 | 3.5 | 3.5 |
| A frontend's CPU for a photo, ms | 0.33 | 0.43 | 0.40 | 0.38 | 0.37 |
| A proxy's CPU for a photo, ms | 0.20 | 0.26 | 0.23 | 0.22 | 0.23 |
| CPU that the median and the worst caller lost, % | 9, 18 | 8, 59 | 10, 56 | 7, 52 | 11, 46 |

At the full rate, a million photos took 3.4 core-hours of the fleet, busy or not, and 84 GB between frontends and servers. Lanes take about twice as long on Zen 4 and four times as long on Zen 3, so those need that many more servers.

[A quarter of the rate](4400-a-quarter-of-kestrel.md), with the larger EfficientNet-Lite2 on 596 cores, missed 2.2% to 2.7%.

### Give callers CPU that they can count on

A proxy leaves a frontend that is short of CPU, but it shares its caller's machine. This table sorts the same photos by the most time that one of their caller's cores lost in the 150 ms after they were due. Each cell is the percentage that was missed, and then the share of all photos.

| The caller's core lost | 20,500 | 60,000 | 90,000 | 120,000 | 120,000 |
|---|--:|--:|--:|--:|--:|
| Under 20 ms | 0.056 (56%) | 0.004 (52%) | 0.015 (53%) | 3.6 (54%) | 12 (40%) |
| 20 to 60 ms | 0.017 (39%) | 0.090 (28%) | 0.12 (27%) | 4.5 (31%) | 16 (34%) |
| More | 1.2 (5%) | 22 (20%) | 14 (19%) | 30 (15%) | 47 (26%) |

So up to 90,000 a second, callers that kept their CPU met the goal. At 120,000 they did not.
