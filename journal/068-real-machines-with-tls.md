# Real machines again: TLS, proxies and photos

[Entry 127](127-kestrel-before-the-mends.md) has the results, and [the rows](data/127-kestrel.jsonl) the seeds. This is what went wrong on the way.

## Runs that are not in the results
| | |
|---|---|
| Seeds 6700 and 6701 | We left 11 s for starting, as release 0.1 had needed 2. With TLS to etcd it took 10 to 14, so a third or more of the hosts gave up. The floor's other hosts missed 0.54% without them. We began again with new seeds and 23 s. We did not find out whether TLS or the new way of joining is the slower part. |
| The floor, seed 6710 | It is in the results, but one rack asked for etcd before it was up, so it ran on 725 servers. |
| `kestrel-calm` through proxies, seed 6732 | etcd stopped answering in time while the nodes started, and many were ready only after 100 s. No query was sent. One start in about twenty did this. |
| Seed 6751 | It is in the results. The records of 28 rack and frontend hosts were not collected in time, so its `cost` and CPU figures are too low, and those frontends' reconstructions were not computed again. Every client's record was there. |

## The proxy on a real network
A trial at a fifteenth of Kestrel, on one machine each for clients and frontends, missed 5.4% and 4.2% (seeds 2 and 3), against 0.004% with stock clients and no stalls
of frontends. Most of it came in collapses of a third of a second. The proxy judged silence by the least round trip, so on a jittery network it pinged and moved
more the slower the network got. It now follows the spread.

At full size the misses were steady instead, at over 2%. Two guesses did not mend that:

1. **Noisy frontend machines, which proxies keep using.** Leaving out the worst two, and two noisy client machines, with a newer proxy: 2.3%.
2. **Client machines that were too small,** as most misses were late responses and not refusals. We got bigger ones, but some of those lost nearly half of their CPU time: 15%. So that guess is still open.

Two more are untried. A collector at this size is seldom linked to the server, so it dials, and the simulator does not charge for a TLS handshake. And the proxy
gives up only 1 ms before the deadline, which a busy machine turns from a refusal into a late response. That would explain the kind of miss, but not the number.

## What we guessed wrong
- **That `kestrel-uneven` tests routing.** With the hot frontends dealt over the machines, the other 199 missed 0.005% in the quiet run. It tests one thread's speed, which the simulator does not model.
- **That a 25 ms deadline would do for a 7 ms model.** On these machines the model took about 10 ms under load, and the upload and the hops 7 more.
- **That `kestrel-lean` had learnt its times in 5 s.** With seed 6715, four fifths of its misses came in the first three measured seconds, on all hosts. We did not find the cause.
