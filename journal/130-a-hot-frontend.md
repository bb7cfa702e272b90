# A hot frontend: refuse in time, and take a second core

*[Entry 161](161-overload.md) replaces its last section, and [entry 162](162-a-frontend-that-loses-cpu.md) changes when the second thread is taken.*

**Problem.** On real machines the hottest frontend of `kestrel-uneven` fell behind in bursts, and then answered late ([entry 68](068-real-machines-with-tls.md)).
`benchmarks/hot_frontend.py` plays that frontend alone: 8,800 queries a second in albums, with TLS to 300 servers. Here it filled its core,
and 76% to 89% of its answers were late, while it refused three at most.

## Where the time went
111 us a query, with 150 servers. Half was the kernel, in 4.6 reads and 2 writes for each query. Routing was 7%, `malloc` 5%, the
quarantine about 2%, and the planner did not show. Nothing that we could remove was worth a tenth, so tuning would not do.

## Why it answered late
A deadline counted from when we read the request. A frontend that is behind reads late, so every request looked fresh.

- **Time now counts from the kernel's timestamp** on the request's packet. That alone would turn late answers into late refusals: the queue would
  grow until it had used up each query's slack, and stay there.
- **So a standing queue sheds.** The dispatch task sees how long each query waited for it. It takes the least of three rounds, as CoDel does,
  so that one pause sheds nothing. A query that cannot spare six such waits is refused as `overloaded`. Six is reasoned, and not tuned.
  With 150 servers on a crowded machine, one run each: 95% late before, and 32% refused and 0.7% late after.
  On a fleet with too few cores for all its processes it neither helps nor harms clearly (9.6% and 18% missed before; 10% and 24%, then 10% and 12%
  with the second thread; seeds 13101 and 13102).

## More capacity
| | |
|---|---|
| Several whole frontends in one process | Not built. Each would have its own quarantine, so an input could reach more than two servers. |
| An album's queries in one packet, to one server | Not built. They could not share a group. |
| Always two threads | Not built. At 600 queries a second, wake-ups are most of the cost, and it adds two. |
| **A second thread for `dispatch`, while the first is over half busy** | Kept. The two already spoke through channels. It costs a third more CPU while it lasts. |
| **TLS handshakes on a thread of their own** | Kept, and not measured apart. They come just when a frontend is behind, as its clients connect anew and it widens its links. |
| **One read for each TLS message** | Kept. Reads fell from 4.6 a query to 3. |
| **Routing compares some links, if one of them has nothing against it** | Kept: see below. |

Two cores, alternately, on a quiet machine ([rows and seeds](data/130-hot-frontend.jsonl)). No run had a violation.

| | refused, % | late, % | frontend, us |
|---|--:|--:|--:|
| 8,800/s, before (`010016e`) | 0.003, 0.004, 0 | 89, 76, 83 | 113 |
| 8,800/s, after (as in `0664928`) | 0.78, 0.003, 0.055 | 0, 0, 0 | 160, 145, 157 |
| 16,000/s, before | 0 | 100 | 62 |
| 16,000/s, after | 31, 13, 15 | 2.3, 1.6, 0.3 | 111 |

The three results at 8,800 follow the time that the host kept from the machine: 26, 1 and 12 s in all. The limit is now about 13,500 a second here.
We have not run `kestrel-uneven` on real machines again.

## Comparing fewer servers is not free
Simulated misses in 15 s of `kestrel-uneven` with only its stalls, of 1.8 million queries, for seeds 13004 to 13009:

| links compared | | in all |
|---|---|--:|
| All | 25, 20, 29, 40, 25, 35 | 174 |
| 32 (`a3eadb6`) | 31, 38, 36, 38, 26, 45 | 214 |
| **64** | 35, 35, 30, 42, 10, 27 | 179 |

The runs above had 32. With 64, only frontends with thousands of queries a second are affected at all.
At `f3aeb78`, 8,800 a second had 0.043%, 0 and 1.2% refused and none late. The host kept almost nothing in the worst of those, so its waits are not the whole story.

## Where it still collapses
`benchmarks/cost.py 25k` offers one core 25,000 queries a second, for five servers with no TLS and no delay. Release 0.1 just held that. `f3aeb78` missed 99%, 99% and 90%.
On a crowded machine `50571f3`, from before this work, missed 100%, and `5482588`, with shedding and one thread, 88%. We have not found the cause. There are two suspects:

- Here the edge is most of the work, so a refusal saves little, and the clients' new connections cost more than it saves.
- Shedding sees only the dispatch task's queue. Once that has its own thread, the edge's queue is hidden from it. This benchmark pins the frontend
  after it has started, which may leave both threads on one core. The wait in the socket, which we now know, should count as lag too.
