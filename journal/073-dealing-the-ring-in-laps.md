# No hot stretch: dealing the ring out in laps

All figures here are simulated.

**Problem.** Each frontend kept to the servers nearest to it on the ring. Hot frontends have neighbouring names, so one stretch filled while a third of
the fleet was idle: `kestrel-uneven` missed 0.68%, and its worst frontend 5.3% ([64](064-an-honest-benchmark.md)).

## The options
- **Shuffle the frontends once.** That leaves it to luck which are neighbours.
- **Wider subsets,** which cost heartbeats and links on every server.
- **Move links towards idle servers.** That needs word of servers that a frontend has no link to, and can swing. Not built, as the next left nothing to gain.
- **Laps.** The ring is dealt out in equal stretches, again and again, with the frontends in another order each time. A frontend takes as many laps as
  its load needs. Any set of frontends then reaches far more than its share of the servers, and choosing the emptiest link does the rest.

Ten seconds of each workload, seed 1, on a working copy of f036889. The first so many servers are the nearest, and the rest come from laps:

| nearest first | `kestrel-uneven` missed % | worst frontend % | most links of a frontend, of a server | `kestrel-lean` missed % |
|--:|--:|--:|--:|--:|
| 0 | 0.0012 | 0.037 | 118, 9 | 0.0003 |
| 8 | 0.0007 | 0.040 | 115, 8 | 0.0003 |
| 16 | 0.0009 | 0.040 | 140, 9 | 0.0004 |

They are alike, so we chose on other grounds. With none, a frontend's stretches could fall on the same four racks. With 16, many frontends that are each a
little hot would still share a stretch. So the first stretch is eight servers long. The old ring is in bc3ff6e.

The whole workloads, on seeds 7201 to 7203. Rows: [full-size-simulated.jsonl](data/073-full-size-simulated.jsonl).

| | commit | missed % | worst frontend of any run, % | most links of a server | heartbeats a query |
|---|---|---|--:|--:|--:|
| `kestrel` | 88dce4b | 0.0005, 0.0007, 0.0009 | 0.011 | 7 | 1.15 |
| `kestrel-lean` | 88dce4b | 0.0001, 0.0002, 0.0002 | 0.006 | 9 | 1.14 |
| `kestrel-uneven` | 88dce4b | 0.0007, 0.0010, 0.0011 | 0.022 | 10 | 1.00 |
| `kestrel-tenfold-uneven` | ccf4af6 | 0.0013, 0.0019, 0.0049 | 0.10 | 10 | 0.99 |

## What it costs
A subset spans at least 8 racks, where it spanned 16. A server has 3 to 7 frontends, where it had 4 or 5. A server that leaves changes up to 5 of a
frontend's 16 links, where it changed 2. New links open before old ones close, so that costs connections and no queries.

## What the simulator did not show
On real machines the hottest frontend of `kestrel-uneven` takes more queries than its one thread can serve: see [Kestrel at full size](../benchmarks/kestrel.md).
