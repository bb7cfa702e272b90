# Kestrel on real machines, before the hot frontend and the proxies were mended

*Its figures were replaced by those of [128](128-the-last-series.md).*

These were the results until [the proxies](125-why-the-proxies-missed.md) and the frontend's threads were changed, kept as they were written.
[benchmarks/kestrel.md](../benchmarks/kestrel.md) has the present ones, and [127-kestrel.jsonl](data/127-kestrel.jsonl) the rows of these.
Every answer was checked, no promise was broken and no process crashed. The machines were shared, and grew noisier during the series.
The [JPEG runs](128-the-last-series.md#real-inference-on-jpeg-uploads) were made on these machines, at `4d51d4a`.

## Stock clients
At `28795df`, in this order, which was fixed beforehand. The demo's model really runs, and an injected 32 ms stands in for a bigger one. Clients run
on their frontends' machines. A run has 7.2 million queries. "Worst host" is the share of its misses that fell on one machine (in `kestrel-uneven`, on one
of a machine's groups of frontends), and "stolen" is the CPU time that this machine lost to its neighbours.

| | seed | **missed** | good | reconstructed | `cost` | worst host | its stolen | missed elsewhere |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The floor: no faults, 725 servers | 6710 | **0.0063%** | 99.993% | 0.04% | 1.34 | 25% | 1% | 0.0049% |
| `kestrel` | 6711 | **0.013%** | 99.979% | 0.35% | 1.40 | 18% | 3% | 0.011% |
| `kestrel-lean` | 6712 | **0.010%** | 99.982% | 0.31% | 1.05 | 20% | 3% | 0.0084% |
| `kestrel-uneven` | 6713 | **0.29%** | 99.703% | 0.28% | 1.37 | 98% | 1% | 0.0052% |
| `kestrel` | 6714 | **0.0068%** | 99.986% | 0.26% | 1.36 | 23% | 1% | 0.0054% |
| `kestrel-lean` | 6715 | **0.020%** | 99.972% | 0.30% | 1.04 | 11% | 0% | 0.018% |
| `kestrel-uneven` | 6716 | **0.13%** | 99.864% | 0.30% | 1.40 | 44% | 1% | 0.078% |
| `kestrel` | 6717 | **0.34%** | 99.649% | 0.28% | 1.36 | 91% | 50% | 0.033% |
| `kestrel-lean` | 6718 | **0.23%** | 99.760% | 0.25% | 1.04 | 44% | 22% | 0.14% |
| `kestrel-uneven` | 6719 | **1.0%** | 98.958% | 0.27% | 1.35 | 87% | 3% | 0.15% |

- **A third fewer servers cost little.** `kestrel-lean` stays within a factor of three of `kestrel`, on 5% extra inference time.
- **Frontends need cores of their own.** In each of the last three runs some frontend machine lost over a third of its CPU time.
- **One frontend does not hold 8,800 queries a second here.** In `kestrel-uneven` the worst host is always the hottest frontend, which had a machine to itself.
  Its one query thread was 73% busy when we looked. It falls behind in bursts, and then answers late instead of refusing. Spread such traffic over two.

A query took 160 to 210 us of CPU in frontends and 230 to 320 us in servers, and 1.2 to 1.5 kB between them. The largest process held 55 MB.

## Through proxies, with clients on machines of their own
`kestrel-everything-stalls.toml --client tailcut`: frontends freeze as often as servers do, and 200 proxies run on 24 more machines of 4 cores.
The hop from proxy to frontend is not encrypted. Misses in a client machine's own pauses are counted, and also shown apart.

| | commit | seed | **missed** | of which late | of which in a client's pause |
|---|---|--:|--:|--:|--:|
| | `88dce4b` | 6721 | **2.2%** | 70% | 9% |
| | | 6722 | **2.8%** | 76% | 10% |
| | | 6723 | **2.2%** | 66% | 5% |
| With faults of frontend machines | | 6724 | **2.3%** | 70% | 8% |
| Without the four noisiest machines | `4d51d4a` | 6731 | **2.3%** | 84% | 24% |
| ... on 30 new client machines of 8 cores, some 48% stolen | | 6751 | **15%** | 87% | 57% |

**This is far over the target, and worse than the 0.9% that stock clients miss in simulation.** On one quiet machine the proxy
[does hide frontends' stalls](../docs/client.md). Here the misses came in every second and on every client machine. The extra hop added 4 ms at the median,
and client machines were up to 74% busy. The simulator, given the same median, misses 0.03%. We have not found the cause, and the control
with no faults failed to start. Measure the proxy on your own network before you rely on it.

In the fourth run one frontend machine was cut off for 8 s, another dropped 10% of its packets for 10 s, and a third went silent and lost power.
No query was left without a response. Those seconds missed 1,200 to 4,000 queries each, as the others did, so any cost is hidden by the misses above.
The reconstructions of the machine that lost power could not be computed again, since its audit log went with it.

## The machines
Virtual machines on shared AMD EPYC hosts, whose speeds differ by up to a factor of two and vary between runs. Thirty of 6 cores held a rack each,
thirty of 6 cores the frontends, and three of 2 cores etcd. Two racks lost about a quarter to a third of their CPU time in the first seven runs. The network is a tunnel in user
space, which takes about a core on each machine and is slow for a data centre: a round trip is 1 to 2 ms at best.

Starting all 950 nodes at once took 9 to 16 s, against 2 s for release 0.1 without TLS. **Once, etcd did not answer in time, and it took 100 s.**
