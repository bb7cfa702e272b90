# Growth

*This was a page of release 0.1's benchmarks, and has not been measured since. `benchmarks/growth.py` is in commit `bdabc1f`.*

A node's connections and health traffic do not grow with the fleet. Nor does a server's memory. A frontend's does, by about 1 KB for each
member, since it knows them all by name. The first thing to give out at ten times Kestrel's size is etcd's fan-out when all start at once.

## Real processes, 30 to 750 servers

`benchmarks/growth.py` on one 8-core virtual machine at `4936a24`, with a three-member etcd and 20 queries a second for each frontend.
Ranges are over three runs ([047-growth.jsonl](data/047-growth.jsonl)). None had a violation.

| servers + frontends | 30 + 8 | 150 + 40 | 750 + 200 |
|---|--:|--:|--:|
| A frontend's links to servers, most | 16 | 16 | 16 |
| A server's links, mean (most) | 4.3 (5) | 4.3 (5) | 4.3 (5) |
| A node's connections to etcd | 1 | 1 | 1 |
| ... and bytes a second on it | 47-50 | 46-48 | 48 |
| Heartbeats a second from a server | 31-36 | 33-34 | 34-38 |
| Packets from a server with no queries | 0 | 0 | 0 |
| Largest server, MB | 42-43 | 43-44 | 43-44 |
| Largest frontend, MB | 16 | 17 | 20-22 |
| All ready, on that one machine, s | 0.6-3.1 | 3.6-4.4 | 11-33 |

Heartbeats are a server's packets less its inferences. At the full 600 queries a second for each frontend, on [many machines](067-kestrel-at-release-0.1.md), there
were exactly 16 links for each frontend, and a rack's machine sent 9,000-10,000 packets a second whether the fleet had 50 servers or 750.

## Simulated, to 7,500

`tailcut sim` at `4936a24`: `kestrel-tenfold.toml` with its stalls only, scaled down, at full load. One seed.

| servers + frontends | 30 + 8 | 150 + 40 | 750 + 200 | 7,500 + 2,000 |
|---|--:|--:|--:|--:|
| A frontend's links, most | 16 | 16 | 16 | 17 |
| A server's links, most | 5 | 5 | 5 | 5 |
| Heartbeats a query | 1.11 | 1.10 | 1.11 | 1.10 |
| All messages a query | 3.62 | 3.61 | 3.62 | 3.61 |
| Missed | 0 | 0 | 0.0007% | 0.0009% |

The simulator has no roster, so we gave one real frontend an etcd filled with made-up members. Its own memory (not counting
the program) was 2.0 MB with 30 servers, 2.7 MB with 750 and 10.3 MB with 7,500, where its peak in all was 24 MB. That explains under
1 MB of the 4-6 MB by which the largest of 200 frontends grew above. We have not traced the rest.

## The control plane at ten times the size

Measured from etcd's own metrics in the [full-size runs](067-kestrel-at-release-0.1.md), on three 2-core members; CPU and bytes are for all three together.
The 950 nodes, started in the same second, were ready in at most 1.1 s. No start caused an election.
**The right column is arithmetic, not measurement.**

| | 950 nodes, measured | grows with | 9,500 nodes |
|---|--:|---|--:|
| Steady: lease renewals a second | 231 | nodes | 2,300 |
| Steady: writes | 0 | | 0 |
| Steady: CPU, cores | 0.15-0.24 | nodes | at most 2.4, of which the leader 1.3 |
| Memory of a member, MB | 190-350, of which 87 with no nodes | nodes | 1,100-2,700 |
| A rollout: writes | 4,700 | nodes | 47,000 |
| A rollout: bytes sent, MB | 60-64 | nodes, as three frontends read all reports | at most 640 |
| One node joins: watch events | 400 | frontends | 4,000 |
| Cold start: writes | 6,000-7,000 | nodes | 70,000 |
| Cold start: watch events | 370,000 | **nodes x frontends** | 37 million |
| Cold start: bytes sent, MB | 90 | the same | 9,000 |
| Cold start: CPU, core-seconds | 5.6-7.1 | at worst the same | at most 710 |

So ten Kestrels need three members of **8 cores, 8 GB and 1 Gbit/s**. A cold start would then take at most 30 s of their CPU, and 24 s of their
network. On our 2-core members it could take two minutes, and renewals that wait 8 s behind it would start to lose leases. That costs
no answers, since frontends keep using servers whose leases end.

Starting the servers first makes it cheaper, as each frontend then reads one snapshot in place of their events. To avoid the
square altogether, run ten fleets under different [cluster names](../docs/fleet.md), since no frontend needs more than a few dozen servers.
