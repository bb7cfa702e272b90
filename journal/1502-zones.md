# 1502. Zones

With no zones, two thirds of all rows cross one, which costs several times what the servers do.

## The choices
- **A fixed toll on other zones** spills only once queues are long. A zone that is twice as busy would by then have shed its parity. We did not build it.
- **A share that follows the imbalance,** which we chose. Each upkeep moves it by how far the zone is above both 70% and the others plus a tenth. A job that would be in danger at home leaves whatever the share.
- That needs the others' load while they get no jobs. Probes would carry rows, about 1% of all, so there is a ping. It also gives the round trip, which alarms and lag must allow for, and shows a dark zone before a job is sent there.
- Zone outranks rack. The other way round, a zone with fewer than k+1 racks would send part of every group abroad.
- A proxy that found each dark frontend in turn would spend 6 ms on each. So two unanswered pings, with no word from the zone, make it prefer the others.

A proxy learns a frontend's zone from bytes at the end of `Alive`, which release 0.3 ignores. `cross_zone` counts rows, as they are nearly all of the bytes.

## Simulated
`workloads/zones.toml`, 55% busy, with 1 ms between zones. Missed %, and in brackets the percent of rows that crossed. Two or three seeds.

| | Blind to zones | With zones | Lite2's times on CPUs, with zones |
|---|--:|--:|--:|
| All is well, behind proxies | 0.001 (65) | 0.0003 (0.0) | 0 (0.2) |
| One zone twice as busy | 0.0013 (65) | 0.0016 (14) | 0 (10) |
| Half of a zone's servers killed | 0.002 to 0.004 | 0.004 to 0.007 (8) | 0 (12) |
| A zone dark for 15 s of 45, behind proxies | 0.053 to 0.062 | 0.049 to 0.053 | 0, and 0.014 at 30 ms |

- The halved zone loses more only at the moment of the kill, 12 to 20 queries against 3 to 8, since its groups lose two members at once. Afterwards it misses no more.
- Half of the dark zone's cost is the queries that it had, which a 32 ms model has no time to run again. The rest is stalls, on servers that are too busy for parity. None is missed as it returns.
- With 10 ms between zones the halved fleet misses 0.23, against 0.094 when blind, as jobs spill late. Accelerators of one lane send 11% of their rows abroad while all is well, since they often turn jobs away.

## Real processes
15 servers with the injected 32 ms, 6 frontends and their proxies, at 2,000 a second on five shared cores. While all was well 1.1% of rows crossed.
With a zone dark for 15 s of 45, 0.058% were missed: 0.038% as it went dark, and 3 queries in the second that it returned, no more than in calm seconds. One run each, and none with real photos.
