# What grows with the fleet: one roster, which we kept

*This entry's `benchmarks/growth.py` is in commit `bdabc1f`.*

[The page of release 0.1](047-what-grows-in-release-0.1.md) has the figures. Links, pulses and a node's steady traffic to etcd are flat from 30 servers to 750, and
in simulation to 7,500. We read sockets from outside with `ss`, since a node's own counters would not show what it forgot to count.

One thing is not flat: every frontend watches every member. That is 8 MB more for a frontend at 7,500 servers, and at a cold start
it is nodes x frontends events for etcd to send. We had worked out 190,000 of them for Kestrel and measured 370,000, because each node
writes its key a second time a few seconds later, in case its predecessor's goodbye came late.

| Considered | |
|---|---|
| Frontends watch only their stretch of the ring | Flat. But a place on the ring depends on all members, and a frontend cut off with a few far racks could not find them, as ours did in the partition run. |
| A service that sends each frontend its subset | Flat, and one more thing to run and to lose. |
| **Keep the whole roster** | 950 nodes are ready in 1.1 s, for 7 core-seconds of etcd. On paper, ten times that fits three 8-core members. |

We built neither of the first two. Past ten Kestrels, several fleets are simpler than either.
